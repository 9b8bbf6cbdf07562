#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "os/descriptor.hpp"

namespace polder {

// Keeps a directory for one process, until that process ends or drops the lock.
class DirectoryLock {
 public:
  static constexpr std::chrono::seconds kExitTime{2};
  static constexpr std::chrono::milliseconds kLookGap{20};

  // Makes the directory if need be. Waits briefly for a holder that is just exiting, and then
  // throws UsageError.
  explicit DirectoryLock(const std::filesystem::path& directory);

  // None if it is held now.
  static std::optional<DirectoryLock> try_take(const std::filesystem::path& directory);

  static bool is_held(const std::filesystem::path& directory);

 private:
  explicit DirectoryLock(Descriptor file) : file_(std::move(file)) {}

  Descriptor file_;
};

}  // namespace polder
