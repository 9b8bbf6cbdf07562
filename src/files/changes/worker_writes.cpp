// The part of WorkerChanges that hears of writes through descriptors:
// os/preload/ordered_writes.hpp.
#include <fmt/core.h>

#include "files/changes/worker_changes.hpp"
#include "model/errors.hpp"
#include "model/unprotected.hpp"

namespace polder::changes {

std::optional<WorkerChanges::Written> WorkerChanges::file_behind_descriptor(
    const input_socket::Request& request) {
  const std::string path = std::filesystem::path(request.path.data()).parent_path();
  const std::string name = shadows_.name_behind(path);
  if (is_draft(name) || is_unprotected(name, context_.run.unprotected)) return std::nullopt;
  read_page();
  return Written{name, name != path};
}

input_socket::Reply WorkerChanges::answer_on_write(const Written& file, ByteRange range,
                                                   bool overwrites) {
  const std::string& name = file.name;
  if (file.is_shadow && !drafts_.has(name)) return {};
  if (const auto lost = lost_streams_.extract(name); lost && lost.mapped() && range.begin == 0)
    refuse_new_beginning(name);
  if (file.is_shadow) return {};
  if (overwrites) context_.try_writing([&] { own_.keep_original(name); });
  note_write(name, overwrites);
  const std::optional<ByteRange> kept = bytes_to_keep(name, range, overwrites);
  return {kept.has_value(), kept.value_or(ByteRange())};
}

void WorkerChanges::note_write(const std::string& name, bool overwrites) {
  if (execution_.is_on_way_back) return;
  const Notes& notes = context_.notebook_for(name).notes_on(name);
  const auto own = notes.find(author());
  const bool is_first = own == notes.end() || !own->second.has_altered;
  if (is_first || (overwrites && !own->second.has_overwritten))
    add_to_note(name, {.has_altered = true, .has_overwritten = overwrites});
  // It may be a log that grows by a seek, whose first note is synced like any other log's.
  if (is_first) context_.sync_notebooks();
}

void WorkerChanges::refuse_new_beginning(const std::string& name) {
  throw UsageError(fmt::format(
      "a superstep had opened a stream that was still in use at the save. After a restart the "
      "program begins {} anew, which would lose or misplace rows. Make the program open the "
      "stream before the loop, or to append, and resume with --accept-changed-program",
      name));
}

bool WorkerChanges::may_cut(const std::string& name) {
  // Such a file was too large for a shadow.
  if (execution_.is_on_way_back && !remade_.contains(name) && !rewritten_.contains(name) &&
      (own_.is_protected(name) || policy_for(name).keeps_from_edit(name)))
    return false;
  add_to_note(name, {.last_cut = execution_.now});
  return true;
}

std::optional<ByteRange> WorkerChanges::bytes_to_keep(const std::string& name, ByteRange range,
                                                      bool overwrites) {
  const Run& run = context_.run;
  if (run.shape.pod_count() == 1 || execution_.is_on_way_back) return std::nullopt;
  Notebook& notebook = context_.notebook_for(name);
  Overwrites& all = overwrites_
                        .try_emplace(name, notebook.folder_of_overwrites(name, run.id), run.shape,
                                     execution_.rank, execution_.view)
                        .first->second;
  if (overwrites) context_.try_writing([&] { all.add(range, execution_.now); });
  if (execution_.view == ViewNumber{}) return std::nullopt;
  if (notebook.is_stale()) notebook.refresh();
  if (policy_for(name).is_emptied_later(name)) return range;
  return all.first_later(range, execution_.now);
}

}  // namespace polder::changes
