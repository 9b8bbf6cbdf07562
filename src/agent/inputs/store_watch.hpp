// On tmpfs, a store through a mapping need not stamp a file. But it takes a process that has the
// file open for writing, and the kernel tells of those.
#pragma once

#include <set>
#include <string>

#include "os/descriptor.hpp"

namespace polder::inputs {

class StoreWatch {
 public:
  static bool is_needed_for(const std::string& file);

  // Those that may have been stored into since the last call, or were not named in it. A writer
  // that still has another user's file open shows only once it closes that.
  std::set<std::string> suspects_among(const std::set<std::string>& files);

 private:
  Descriptor events_;
  std::set<int> watches_;
  std::set<int> quiet_;  // those whose file had no writer at the last call
};

}  // namespace polder::inputs
