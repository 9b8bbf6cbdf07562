// Keeps a job from writing over its own input, which a replay would then read in place of the
// first.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "polder/core.hpp"

namespace polder::worker {

// Both calls throw UsageError if the job would write a folder after reading from it.
class UsedPaths {
 public:
  void read(const std::filesystem::path& path,
            const std::function<bool(core::StateId writes)>& has_written);
  bool write(const std::filesystem::path& folder, core::StateId writes);  // true the first time
  std::set<core::StateId> others_of(core::StateId writes) const;  // that count in the same folder

 private:
  std::set<std::filesystem::path> inputs_;
  std::map<std::filesystem::path, core::StateId> outputs_;
  std::map<core::StateId, std::filesystem::path> folders_;
};

}  // namespace polder::worker
