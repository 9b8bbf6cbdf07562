#include "zarr/progress.hpp"

#include <fmt/core.h>

#include <cstdlib>

#include "polder/error.hpp"
#include "zarr/files.hpp"
#include "zarr/grid.hpp"
#include "zarr/kept_write.hpp"

namespace polder::zarr {

namespace fs = std::filesystem;

void Series::settle_at_finish(const Group& group) const {
  if (group.member() != 0) return;
  worker->at_finish(written.id, [series = *this](Index writes) {
    try {
      Progress(series, writes, 0).take_back();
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

Index Progress::mark() const {
  return std::strtoll(read_file(mark_).value_or("").c_str(), nullptr, 10);
}

std::string Progress::mark_text(Index mark) const {
  return fmt::format("{} {:016x}", mark, series_.worker->job_id());
}

// Those of format 2 name no job.
bool Progress::is_marked_by_another_job() const {
  const std::string text = read_file(mark_).value_or("");
  return text.find(' ') != text.npos && text != mark_text(std::strtoll(text.c_str(), nullptr, 10));
}

void Progress::keep_write_before(const core::Saves& saves) const {
  const KeptWrite before(folder(), place_ - 1);
  before.drop_others(saves.on_disks);
  if (before.exists() || (follows_the_mark() && saves.has_new)) before.keep_until(saves.superstep);
  if (series_.kind == Series::kWholeArrays && follows_the_mark()) before.move_array_in();
}

void Progress::begin(const Step& step, const std::function<void()>& withdraw,
                     const std::function<void()>& check) const {
  // A replay skips what was observed. A new job, or a resume of all pods from before this write,
  // does not, and those are the cases in which the store must follow.
  std::exception_ptr failure;
  const auto look = [&] {
    try {
      check();
      if (series_.kind != Series::kDrafts)
        keep_write_before(series_.worker->saves(series_.written.id));
      put(mark_, mark_text(2 * place_));
      withdraw();
    } catch (const std::runtime_error&) {
      failure = std::current_exception();
    }
    return std::vector<std::byte>(1);
  };
  series_.worker->observe_privately(step.step_id(), look, 1);
  if (failure) std::rethrow_exception(failure);
}

void Progress::end() const { replace(mark_, mark_text(2 * place_ + 1)); }

void Progress::replace(const fs::path& path, std::string_view bytes) const {
  replace_file(path, bytes, half_written_, [this] { return !is_past(); });
}

void Progress::describe(const fs::path& path, std::string_view bytes) const {
  if (series_.kind == Series::kFrames && !is_past()) KeptWrite(folder(), place_ - 1).copy_in(path);
  replace(path, bytes);
}

void Progress::put(const fs::path& path, std::string_view bytes) const {
  replace_file(path, bytes, half_written_, [] { return true; });
}

void Progress::tidy() const {
  std::error_code still_written;
  fs::remove_all(half_written_, still_written);
}

// Once the mark is back, the store and what is kept hold the last write between them. So this may
// be cut short anywhere.
void Progress::take_back() const {
  if (series_.kind == Series::kDrafts) {
    for (const fs::path& path : list_folder(folder())) {
      if (is_chunk_of_a_draft(path.filename().string())) fs::remove(path);
    }
    return;
  }
  if (read_file(mark_) != mark_text(mark())) return;  // this job has not touched the store
  const KeptWrite last(folder(), place_ - 1);
  if (!follows_the_mark()) {
    if (place_ > 0 && !last.exists()) {
      throw std::runtime_error(
          "it shows a write that a resume took back, and the one before is gone. Run the job again "
          "with --start-over");
    }
    if (series_.kind == Series::kWholeArrays || place_ == 0) {
      std::ranges::for_each(files_of_array(folder()), remove_file);
    }
    put(mark_, mark_text(2 * place_ - 1));
  }
  last.put_back();
  last.drop_all();
  tidy();
}

}  // namespace polder::zarr
