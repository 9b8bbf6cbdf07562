// Keeps a reprise from changing the files that are there. Its superstep has written them once, and
// later ones, which do not run again, may have written over that.
#pragma once

#include <sys/stat.h>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "os/descriptor.hpp"
#include "os/ipc/write_guard.hpp"
#include "worker/loops/mappings.hpp"
#include "worker/loops/overlay.hpp"

namespace polder::worker {

// While it lives, the program changes stand-ins: through the descriptors and mappings that it
// holds, and by name. Descriptors and mappings that are left in the end get their files back.
class FileGuard final : private WriteGuard {
 public:
  static constexpr const char* kChildRefused =
      "a superstep that had left its loop ran again after a rollback, and tried to start a "
      "process, which could overwrite newer files. The process was left out, which fails the job "
      "unless that superstep now ends the loop with end_loop() and needs nothing from the process";

  FileGuard();
  FileGuard(const FileGuard&) = delete;
  FileGuard& operator=(const FileGuard&) = delete;
  ~FileGuard();

  bool has_refused_child() const { return has_refused_child_; }

 private:
  using FileId = std::pair<dev_t, ino_t>;

  struct Held {
    Descriptor stand_in;
    Descriptor file;
  };

  bool divert(int folder, const char* path, int flags, input_socket::Path& other) override;
  bool divert_rename(int from_folder, const char* from, int folder, const char* to,
                     std::array<input_socket::Path, 2>& others) override;
  void refuse_child() override;
  void give_back_mappings() const;
  bool for_program(const std::function<bool()>& work);

  std::recursive_mutex mutex_;
  bool is_at_work_ = false;
  std::map<FileId, Held> held_;  // by their stand-ins
  Overlay overlay_;
  std::optional<DetachedMappings> detached_;
  std::atomic<bool> has_refused_child_ = false;
};

}  // namespace polder::worker
