// Keeps a reprise from changing the files that are there. Its superstep has written them once, and
// later ones, which do not run again, may have written over that.
#pragma once

#include <sys/stat.h>
#include <map>
#include <mutex>
#include <set>

#include "os/descriptor.hpp"
#include "os/ipc/write_guard.hpp"

namespace polder::worker {

// While it lives, the program writes to shadows in memory: through the descriptors that it holds,
// and through those that it opens. Any that are still open in the end get their files back.
class FileGuard final : private WriteGuard {
 public:
  FileGuard();
  FileGuard(const FileGuard&) = delete;
  FileGuard& operator=(const FileGuard&) = delete;
  ~FileGuard();

 private:
  using FileId = std::pair<dev_t, ino_t>;
  using Name = std::pair<FileId, std::string>;  // in a folder

  struct Shadow {
    Descriptor memory;
    Descriptor file;  // the program's own if it held one, and else only a path
  };

  int shadow_of(int folder, const char* path, int flags) override;
  bool stops_rename(int from_folder, const char* from, int folder, const char* to) override;
  const Descriptor& add_shadow(Descriptor file, int flags);
  static Name name_of(int folder, const char* path);

  std::mutex mutex_;
  std::map<FileId, Shadow> shadows_;  // by their memory
  std::set<Name> new_files_;
};

}  // namespace polder::worker
