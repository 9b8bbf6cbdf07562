#include "output/job_mark.hpp"

#include <fmt/format.h>

#include <cstdlib>

#include "output/staging.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".polder-job-";

fs::path mark_of(const fs::path& folder, std::uint64_t job) {
  return folder / fmt::format("{}{:016x}", kPrefix, job);
}

}  // namespace

std::optional<std::uint64_t> job_of(const fs::path& folder) {
  std::error_code missing;
  for (const fs::path& entry : fs::directory_iterator(folder, missing)) {
    const std::string name = entry.filename();
    if (name.starts_with(kPrefix)) return std::strtoull(&name[kPrefix.size()], nullptr, 16);
  }
  return std::nullopt;
}

void mark_folder(const fs::path& folder, std::optional<std::uint64_t> job) {
  const std::optional<std::uint64_t> old = job_of(folder);
  if (old == job) return;
  std::error_code error;
  if (old) fs::remove(mark_of(folder, *old), error);
  if (error) cannot_write(folder, error.message());
  if (job) prepare_folder(mark_of(folder, *job));
  sync_folder(folder);
}

}  // namespace flood
