// The part of WorkerChanges that lets no missing note pass for "nothing was written". The notes may
// have been deleted, and a new host rightly has none, so a file's age tells the two apart. See
// journal/missing-notes.md.
#include <fmt/core.h>

#include <algorithm>

#include "files/changes/must_go_back.hpp"
#include "files/changes/worker_changes.hpp"
#include "model/errors.hpp"
#include "os/files/file_server.hpp"

namespace polder::changes {

// Whether it has no note, and yet was last changed while the job ran. What is newer than the worker
// is its own, since some calls make a file unheard.
bool WorkerChanges::is_unknown(const std::string& name) const {
  constexpr std::chrono::milliseconds kLongestTick{10};  // by which the stamping clock lags
  if (!context_.notebook_for(name).notes_on(name).empty()) return false;
  const std::optional<FileStamp> stamp = stamp_of_link(name);
  if (!stamp || stamp->changed >= started_by_wall_ - kLongestTick) return false;
  const bool has_other_clock = is_on_a_file_server(std::filesystem::path(name).parent_path());
  return stamp->changed + (has_other_clock ? kLargestClockError : tick_of(stamp->changed)) >=
         context_.run.job_facts.began;
}

// The code before the save has run once, so such a file came after it, and must not be destroyed.
// Returns whether the change is to be left out, and throws if that would not be known to be right.
bool WorkerChanges::spares_unknown_file(const Change& change) {
  const auto& [name, kind, renamed_with] = change;
  const bool is_rollback = execution_.view != ViewNumber{};
  const bool is_repeated =
      execution_.is_on_way_back || (is_rollback && execution_.now.stretch == 0);
  if (!is_repeated || !replaces(kind) || !is_unknown(name)) return false;
  if (kind == Kind::kReplace && size_on_disk(name) == 0) return false;
  Notebook& notebook = context_.notebook_for(name);
  notebook.refresh();
  if (!is_unknown(name)) return false;

  // A program that clears a folder also meets what its user has put there since.
  const auto has_earlier_write = [&](const auto& entry) {
    return std::ranges::any_of(entry.second, [&](const auto& one) {
      return one.second.has_written && (is_rollback || one.first.run != context_.run.id);
    });
  };
  if (kind == Kind::kRemove && renamed_with.empty() &&
      std::ranges::any_of(notebook.all(), has_earlier_write))
    return true;
  if (!execution_.is_on_way_back)
    throw MustGoBack(fmt::format("a replay would empty or remove {}, which has no note", name));
  throw UsageError(
      fmt::format("the program would empty or remove {} on its way back to the save, and the job "
                  "has no note of what it holds. If the hidden folder {}JOB was lost, put it back "
                  "and resume. If not, as after an upgrade from 0.4.0 or earlier, move that file "
                  "away and resume. The new one then lacks what saved supersteps wrote",
                  name, input_socket::kNotebookPrefix));
}

}  // namespace polder::changes
