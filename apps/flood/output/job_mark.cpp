#include "output/job_mark.hpp"

#include <fmt/format.h>

#include <bit>
#include <cstdlib>

#include "core/mix.hpp"
#include "output/staging.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".polder-job-";
constexpr int kBitsOfScenario = 32;

fs::path path_of(const fs::path& folder, std::uint64_t mark) {
  return folder / fmt::format("{}{:016x}", kPrefix, mark);
}

}  // namespace

std::uint64_t mark_for(std::uint64_t job, const Problem& problem) {
  const std::uint64_t scenario =
      mix(mix(problem.fingerprint) + std::bit_cast<std::uint64_t>(problem.start_time));
  return mix(job) << kBitsOfScenario | scenario >> (64 - kBitsOfScenario);
}

bool is_mark_of_job(std::uint64_t mark, std::uint64_t job) {
  return (mark ^ mix(job) << kBitsOfScenario) >> kBitsOfScenario == 0;
}

std::optional<std::uint64_t> mark_in(const fs::path& folder) {
  std::error_code missing;
  for (const fs::path& entry : fs::directory_iterator(folder, missing)) {
    const std::string name = entry.filename();
    if (name.starts_with(kPrefix)) return std::strtoull(&name[kPrefix.size()], nullptr, 16);
  }
  return std::nullopt;
}

void mark_folder(const fs::path& folder, std::optional<std::uint64_t> mark) {
  const std::optional<std::uint64_t> old = mark_in(folder);
  if (old == mark) return;
  std::error_code error;
  if (old) fs::remove(path_of(folder, *old), error);
  if (error) cannot_write(folder, error.message());
  if (mark) prepare_folder(path_of(folder, *mark));
  sync_folder(folder);
}

}  // namespace flood
