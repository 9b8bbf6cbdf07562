// Tells from a command's words which files it cannot use.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace polder::image {

class CommandReach {
 public:
  CommandReach(const std::string& folder, const std::string& line);

  bool may_include(const std::string& real_path) const;

 private:
  // Real paths. None unless the line has only plain words, and tools that use just what those name.
  std::optional<std::vector<std::string>> named_;
};

}  // namespace polder::image
