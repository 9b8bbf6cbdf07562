// Keeps a reprise from changing the files that are there. Its superstep has written them once, and
// later ones, which do not run again, may have written over that.
#pragma once

#include <sys/stat.h>
#include <functional>
#include <map>
#include <mutex>

#include "os/descriptor.hpp"
#include "os/ipc/write_guard.hpp"
#include "worker/loops/overlay.hpp"

namespace polder::worker {

// While it lives, the program changes stand-ins: through the descriptors that it holds, and by
// name. Descriptors and mappings that are left in the end get their files back.
class FileGuard final : private WriteGuard {
 public:
  FileGuard();
  FileGuard(const FileGuard&) = delete;
  FileGuard& operator=(const FileGuard&) = delete;
  ~FileGuard();

 private:
  using FileId = std::pair<dev_t, ino_t>;

  struct Held {
    Descriptor stand_in;
    Descriptor file;
  };

  bool divert(int folder, const char* path, int flags, input_socket::Path& other) override;
  bool divert_rename(int from_folder, const char* from, int folder, const char* to,
                     std::array<input_socket::Path, 2>& others) override;
  void give_back_mappings() const;
  bool for_program(const std::function<bool()>& work);

  std::recursive_mutex mutex_;
  bool is_at_work_ = false;
  std::map<FileId, Held> held_;  // by their stand-ins
  Overlay overlay_;
};

}  // namespace polder::worker
