// The files that a worker has changed since its last save. Nothing writes them again once that is
// behind it, so they must be on disk first.
#pragma once

#include <set>
#include <stdexcept>
#include <string>

namespace polder {
class DiskWatch;
}

namespace polder::changes {

// A fault of the machine, and not of the job. The worker gets no answer, and so does not save.
struct SyncFailed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Unsynced {
 public:
  // Names are absolute, and need not exist. A tree is a file, or a folder with all that is in it.
  void add(const std::string& name);
  void add_tree(const std::string& name) { trees_.insert(name); }

  // Throws std::system_error if a disk may have lost bytes, and then keeps its names.
  void sync(DiskWatch* watch = nullptr);
  const std::set<std::string>& names() const { return names_; }

 private:
  std::set<std::string> names_;
  std::set<std::string> trees_;
};

}  // namespace polder::changes
