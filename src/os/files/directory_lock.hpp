#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "os/descriptor.hpp"

namespace polder {

// Keeps a directory for one process, until that process ends or drops the lock.
class DirectoryLock {
 public:
  // Makes the directory if need be. Waits briefly for a holder that is just exiting, and then
  // throws UsageError.
  explicit DirectoryLock(const std::filesystem::path& directory);

  // None if it is held now.
  static std::optional<DirectoryLock> try_take(const std::filesystem::path& directory);

  // The process that took it, by the id that it has on its own host.
  static std::optional<pid_t> holder(const std::filesystem::path& directory);
  static bool is_held(const std::filesystem::path& directory);

  // Whether this process is seen to have the lock's file open. The owner of a directory can make
  // its lock and its reports name any process, so no signal is sent on their word alone.
  static bool is_open_in(pid_t process, const std::filesystem::path& directory);
  // Returns false, and sends nothing, unless it is.
  static bool signal(pid_t process, const std::filesystem::path& directory, int number);

 private:
  explicit DirectoryLock(Descriptor file) : file_(std::move(file)) {}

  Descriptor file_;
};

// Asks until the answer is yes, for as long as a process may take to exit. Returns the last answer.
bool await_exit(const std::function<bool()>& has_exited);

}  // namespace polder
