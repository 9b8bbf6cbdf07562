#include "zarr/progress.hpp"

#include <fmt/core.h>

#include <cstdlib>

#include "zarr/files.hpp"

namespace polder::zarr {

namespace fs = std::filesystem;

Progress::Progress(fs::path folder, Index write, bool of_drafts, int member)
    : folder_(std::move(folder)),
      mark_(folder_ / (of_drafts ? ".progress-of-drafts" : ".progress")),
      half_written_(folder_ / fmt::format(".draft-of-{}", member)),
      write_(write) {}

Index Progress::mark() const {
  return std::strtoll(read_file(mark_).value_or("").c_str(), nullptr, 10);
}

void Progress::begin(const Step& step, const std::function<void()>& withdraw) const {
  // A replay skips what was observed. A new job, or a resume of all pods from before this write,
  // does not, and those are the cases in which the store must follow.
  std::exception_ptr failure;
  step.observe([&] {
    try {
      replace_file(mark_, std::to_string(2 * write_), half_written_, [] { return true; });
      withdraw();
    } catch (const std::runtime_error&) {
      failure = std::current_exception();
    }
    return true;
  });
  if (failure) std::rethrow_exception(failure);
}

void Progress::end() const { replace(mark_, std::to_string(2 * write_ + 1)); }

void Progress::replace(const fs::path& path, std::string_view bytes) const {
  replace_file(path, bytes, half_written_, [this] { return !is_past(); });
}

void Progress::tidy() const {
  std::error_code still_written;
  fs::remove_all(half_written_, still_written);
}

}  // namespace polder::zarr
