#include "zarr/progress.hpp"

#include <fmt/core.h>

#include <sstream>

#include "polder/error.hpp"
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

Progress::Progress(Series series, Index write, int member)
    : series_(std::move(series)),
      mark_(folder() / (series_.kind == Series::kDrafts ? ".progress-of-drafts" : ".progress")),
      half_written_(folder() / fmt::format(".draft-of-{}", member)),
      write_(write),
      place_(write + series_.worker->writes_beside(series_.written.id)) {}

// Earlier releases wrote only the first of these, or the first two.
Progress::Mark Progress::mark() const {
  std::istringstream text(read_file(mark_).value_or(""));
  Mark mark;
  if (std::uint64_t job = 0; text >> mark.count >> std::hex >> job) mark.job = job;
  text >> mark.run;
  return mark;
}

std::string Progress::mark_text(Index count) const {
  return fmt::format("{} {:016x} {:016x}", count, series_.worker->job_id(),
                     series_.worker->run_id());
}

bool Progress::is_of_this_run(const Mark& mark) const {
  return mark.job == series_.worker->job_id() && mark.run == series_.worker->run_id();
}

bool Progress::does_without_lost_files() const {
  return (series_.kind == Series::kMosaicFrames || series_.kind == Series::kDrafts) &&
         fs::exists(folder() / kWaiverFile);
}

// A mosaic's program need not describe every frame, and chooses what a missing one reads as.
void Progress::require_earlier_frames() const {
  const bool is_mosaic = series_.kind == Series::kMosaicFrames;
  if (write_ == 0 || (series_.kind != Series::kFrames && !is_mosaic)) return;
  const Mark found = mark();
  const std::uint64_t own = series_.worker->job_id();
  if (is_of_this_run(found) && is_past()) return;  // a later series may have replaced them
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
  const Mark found = mark();
  if (is_of_this_run(found) && found.count >= 2 * place_) return;
  check();
  if (series_.kind == Series::kWholeArrays) series_.worker->await_causes();
  withdraw();
  put(mark_, mark_text(2 * place_));
}

void Progress::await_causes() const {
  if (series_.kind != Series::kDrafts && !is_past()) series_.worker->await_causes();
}

void Progress::end() const { replace(mark_, mark_text(2 * place_ + 1)); }

void Progress::replace(const fs::path& path, std::string_view bytes) const {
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
  if (series_.kind == Series::kDrafts) {
    for (const fs::path& path : is_last ? list_folder(folder()) : std::vector<fs::path>()) {
      if (is_chunk_of_a_draft(path.filename().string())) fs::remove(path);
    }
    return;
  }
  const Mark found = mark();
  if (found.job != series_.worker->job_id() || found.count < 2 * place_) return;
  if (!is_last && is_of_this_run(found)) return;
  withdraw();
  const bool is_whole_array = series_.kind == Series::kWholeArrays;
  if (is_whole_array && is_last && place_ > 0) {
    throw std::runtime_error(
        "an earlier run had written over the job's last write, and this run, which differs, has "
        "not written it again. To finish without it, delete that folder and resume");
  }
  if (!is_whole_array || found.count <= 2 * place_ + 1)
    put(mark_, fmt::format("{} {:016x}", 2 * place_, found.job.value()));
  tidy();
}

}  // namespace polder::zarr
