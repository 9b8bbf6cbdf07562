// The files that a worker has changed since its last save. Nothing writes them again once that is
// behind it, so they must be on disk first.
#pragma once

#include <set>
#include <string>

namespace polder::changes {

class Unsynced {
 public:
  // Names are absolute, and need not exist. A tree is a file, or a folder with all that is in it.
  void add(const std::string& name);
  void add_tree(const std::string& name) { trees_.insert(name); }

  void sync();  // throws std::system_error if a disk has lost bytes

 private:
  std::set<std::string> names_;
  std::set<std::string> trees_;
};

}  // namespace polder::changes
