#include "zarr/progress.hpp"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "polder/error.hpp"
#include "polder/pages.hpp"
#include "zarr/files.hpp"
#include "zarr/grid.hpp"
#include "zarr/withdrawal.hpp"

namespace polder::zarr {

namespace fs = std::filesystem;

constexpr const char* kWaiverFile = ".do-without";

void Series::settle(const Group& group) const {
  if (group.member() != 0) return;
  worker->settle_with(written.id, [series = *this](Index writes, core::Settling when) {
    try {
      Progress(series, writes, 0).take_back(when);
    } catch (const std::runtime_error& error) {
      throw UsageError(cannot_write(series.folder, error));
    }
  });
}

std::string cannot_write(const fs::path& folder, const std::exception& error) {
  return fmt::format("cannot write Zarr array '{}': {}", folder.string(), error.what());
}

void give_up(const Step& step, const std::string& message) {
  core::report_error(step.untyped(), message);
  step.fail(message);
}

Progress::Progress(Series series, Index write, int member)
    : series_(std::move(series)),
      mark_(folder() / (series_.kind == Series::kDrafts ? ".progress-of-drafts" : ".progress")),
      half_written_(folder() / fmt::format(".draft-of-{}", member)),
      write_(write),
      place_(write + series_.worker->writes_beside(series_.written.id)),
      member_(member) {}

// Earlier releases wrote only the first one, two or three of these.
Progress::Mark Progress::mark() const {
  std::istringstream text(read_file(mark_).value_or(""));
  Mark mark;
  if (std::uint64_t job = 0; text >> mark.count >> std::hex >> job) mark.job = job;
  text >> mark.run;
  Index place = 0;
  for (std::uint64_t run = 0; text >> std::dec >> place >> std::hex >> run;)
    mark.authors[place] = run;
  return mark;
}

std::string Progress::mark_text(const Mark& mark) const {
  std::string text =
      fmt::format("{} {:016x} {:016x}", mark.count, series_.worker->job_id(), mark.run);
  for (const auto& [place, run] : mark.authors) text += fmt::format("\n{} {:016x}", place, run);
  return text;
}

// The agent takes no notes of drafts (docs/files.md), so one name stands for all that this member
// writes. It lies in a folder that never exists, and so opens only as a replay's shadow. Its note
// also keeps replays of the program's own renames and removals from destroying the store.
bool Progress::is_carried_off() const {
  if (!is_carried_off_) {
    const bool is_shadow =
        std::ofstream(folder() / fmt::format(".zarr-writers/{}", member_)).is_open();
    is_carried_off_ =
        is_shadow && (mark().job != series_.worker->job_id() || mark().count != 2 * place_);
  }
  return *is_carried_off_;
}

bool Progress::is_of_this_run(const Mark& mark) const {
  return mark.job == series_.worker->job_id() && mark.run == series_.worker->run_id();
}

bool Progress::does_without_lost_files() const {
  return (series_.kind == Series::kMosaicFrames || series_.kind == Series::kDrafts) &&
         fs::exists(folder() / kWaiverFile);
}

// A whole array that is about to be replaced may be anybody's.
void Progress::require_earlier_writes(bool has_begun) const {
  if (is_carried_off()) return;
  const Mark found = mark();
  if (is_of_this_run(found) && is_past()) return;  // a later series may have replaced them
  require_earlier_frames(found);
  if (has_begun || (series_.kind != Series::kWholeArrays && write_ > 0))
    require_own_history(found, place_ + (has_begun ? 1 : 0));
}

void Progress::require_shared_folder() const {
  if (series_.kind != Series::kDrafts || fs::exists(mark_) || is_carried_off() ||
      does_without_lost_files())
    return;
  throw std::runtime_error(fmt::format(
      "the files that this job has written are gone. All workers must share this folder. Put them "
      "back to resume, or empty that folder and create '{}' to go on without them",
      (folder() / kWaiverFile).string()));
}

void Progress::require_own_history(const Mark& found, Index places) const {
  if (found.job != series_.worker->job_id()) return;
  for (const auto& [place, run] : found.authors) {
    if (place >= places || !core::is_of_other_history(*series_.worker, run)) continue;
    throw std::runtime_error(fmt::format(
        "from write {} on it has been written over by another history of this job, as after the "
        "restore of a backup. Put this history's store back to resume, or delete '{}' to go on "
        "with the other's values there",
        place, mark_.string()));
  }
}

// A mosaic's program need not describe every frame, and chooses what a missing one reads as.
void Progress::require_earlier_frames(const Mark& found) const {
  const bool is_mosaic = series_.kind == Series::kMosaicFrames;
  if (write_ == 0 || (series_.kind != Series::kFrames && !is_mosaic)) return;
  const std::uint64_t own = series_.worker->job_id();
  const bool has_all = shown_frames(folder()) >= write_ ||
                       (is_mosaic && (found.count + 1 >= 2 * place_ || does_without_lost_files()));
  if (has_all && found.job.value_or(own) == own) return;
  throw std::runtime_error(
      fmt::format("the {} frames that this job has written are {}. Put them back to resume, or {}",
                  write_, has_all ? "replaced by another job's" : "gone",
                  is_mosaic ? fmt::format("empty that folder and create '{}' to go on without them",
                                          (folder() / kWaiverFile).string())
                            : "pass --start-over"));
}

void Progress::withdraw() const {
  if (series_.kind == Series::kDrafts) return;
  if (series_.kind == Series::kWholeArrays || write_ == 0) return hide_array(folder());
  const auto rewrite = [this](const fs::path& path, std::string_view bytes) { put(path, bytes); };
  series_.kind == Series::kFrames ? hide_frames(folder(), write_, rewrite)
                                  : hide_frames_and_their_axis(folder(), write_, rewrite);
}

// The mark comes last, so that a replay makes good what a crash has cut short.
void Progress::begin(const std::function<void()>& check) const {
  Mark found = mark();
  if (is_carried_off() || (is_of_this_run(found) && found.count >= 2 * place_)) return;
  check();
  if (series_.kind == Series::kWholeArrays) series_.worker->await_causes();
  withdraw();
  const bool replaces_all = series_.kind == Series::kWholeArrays || write_ == 0;
  found.authors.erase(found.authors.lower_bound(replaces_all ? 0 : place_), found.authors.end());
  const std::uint64_t run = found.authors[place_] = series_.worker->run_id();
  put(mark_, mark_text({.count = 2 * place_, .run = run, .authors = found.authors}));
}

void Progress::await_causes() const {
  if (series_.kind != Series::kDrafts && !is_past()) series_.worker->await_causes();
}

void Progress::end() const {
  replace(mark_, mark_text({.count = 2 * place_ + 1,
                            .run = series_.worker->run_id(),
                            .authors = mark().authors}));
}

void Progress::replace(const fs::path& path, std::string_view bytes) const {
  if (is_carried_off()) return;
  replace_file(path, bytes, half_written_, [this] { return !is_past(); });
}

void Progress::put(const fs::path& path, std::string_view bytes) const {
  replace_file(path, bytes, half_written_, [] { return true; });
}

void Progress::replace(std::span<const fs::path> paths, const BytesOf& bytes_of,
                       const ForEach& for_each) const {
  replace_files(
      paths, bytes_of, half_written_, [this] { return !is_past(); }, for_each);
}

void Progress::put(std::span<const fs::path> paths, const BytesOf& bytes_of,
                   const ForEach& for_each) const {
  replace_files(
      paths, bytes_of, half_written_, [] { return true; }, for_each);
}

void Progress::tidy() const {
  std::error_code still_written;
  fs::remove_all(half_written_, still_written);
}

// A run may start in the middle of this write, and then still needs its chunks.
void Progress::take_back(core::Settling when) const {
  const bool is_last = when == core::Settling::kAtTheFinish;
  const Mark found = mark();
  const bool is_whole_array = series_.kind == Series::kWholeArrays;
  if (is_last || !is_whole_array) require_own_history(found, place_);
  if (series_.kind == Series::kDrafts) {
    for (const fs::path& path : is_last ? list_folder(folder()) : std::vector<fs::path>()) {
      if (is_chunk_of_a_draft(path.filename().string())) fs::remove(path);
    }
    return;
  }
  if (found.job != series_.worker->job_id() || found.count < 2 * place_) return;
  if (!is_last && is_of_this_run(found)) return;
  withdraw();
  if (is_whole_array && is_last && place_ > 0) {
    throw std::runtime_error(
        "an earlier run had written over the job's last write, and this run, which differs, has "
        "not written it again. To finish without it, delete that folder and resume");
  }
  if (!is_whole_array || found.count <= 2 * place_ + 1)
    put(mark_, mark_text({.count = 2 * place_, .authors = found.authors}));
  tidy();
}

}  // namespace polder::zarr
