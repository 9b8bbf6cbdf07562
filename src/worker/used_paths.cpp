#include "worker/used_paths.hpp"

#include <fmt/core.h>

#include "os/files/paths.hpp"
#include "polder/error.hpp"

namespace polder::worker {
namespace {

namespace fs = std::filesystem;

fs::path resolved(const fs::path& path) {
  std::error_code unreachable;  // which the read or the write reports
  return fs::weakly_canonical(fs::absolute(path), unreachable);
}

[[noreturn]] void refuse(const fs::path& folder) {
  throw UsageError(fmt::format(
      "the job reads '{}' and then writes it, so a replay would read the output in place of the "
      "input. Write to another store, and rename that once the job has finished",
      folder.string()));
}

}  // namespace

void UsedPaths::read(const fs::path& path, const std::function<bool(core::StateId)>& has_written) {
  const fs::path& input = *inputs_.insert(resolved(path)).first;
  for (const auto& [folder, writes] : outputs_) {
    if (lies_in(input, folder) && !has_written(writes)) refuse(folder);
  }
}

bool UsedPaths::write(const fs::path& folder, core::StateId writes) {
  const auto [output, is_new] = outputs_.emplace(resolved(folder), writes);
  for (const fs::path& input : inputs_) {
    if (lies_in(input, output->first)) refuse(output->first);
  }
  folders_.emplace(writes, output->first);
  return is_new;
}

std::set<core::StateId> UsedPaths::others_of(core::StateId writes) const {
  std::set<core::StateId> others;
  const auto own = folders_.find(writes);
  for (const auto& [other, folder] : folders_) {
    if (own != folders_.end() && other != writes && folder == own->second) others.insert(other);
  }
  return others;
}

}  // namespace polder::worker
