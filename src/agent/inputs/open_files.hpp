// Files that were checked when a worker opened them, and that could be overwritten under it.
#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

#include "agent/inputs/files/contents.hpp"
#include "agent/inputs/store_watch.hpp"
#include "os/ipc/input_socket.hpp"

namespace polder::inputs {

class OpenFiles {
 public:
  // Stands for a process that never closes the file, as with a library.
  static constexpr pid_t kForGood = 0;

  // It counts as open for as long as the process keeps the line on which it asked.
  void add(pid_t process, const std::string& path, std::uint64_t digest,
           std::optional<input_socket::Address> line = std::nullopt);
  void forget(const std::string& path);  // the job itself writes it

  bool has_any_to_close() const { return files_.size() > files_.count(kForGood); }

  // Returns one whose content has changed while it may have been open, under any name, and forgets
  // those that are closed. A file that was renamed over it does no harm, since the reader keeps the
  // old one.
  std::optional<std::string> find_overwritten(Contents& contents);

 private:
  struct Version {
    Stamp stamp;
    std::uint64_t digest = 0;
    bool needs_watch = false;
    std::vector<input_socket::Address> lines;  // of those who may have yet to open it
  };

  std::map<pid_t, std::map<std::string, Version>> files_;
  StoreWatch watch_;
};

}  // namespace polder::inputs
