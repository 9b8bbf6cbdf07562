// Tells an edit by a call such as `write`, on this host, from a store through a mapping.
#pragma once

#include <map>
#include <set>
#include <string>

#include "os/descriptor.hpp"

namespace polder::inputs {

class EditWatch {
 public:
  void add(const std::string& file);  // does nothing if the user has no watch left
  bool has_seen_edit(const std::string& file);

 private:
  Descriptor events_;
  std::map<std::string, int> watches_;
  std::set<int> edited_;
};

}  // namespace polder::inputs
