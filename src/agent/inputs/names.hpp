// Gives a file the same name on every machine, however a program spells its path.
#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace polder::inputs {

class Names {
 public:
  // It resolves no link, because a feed may point one at its next version.
  std::string of(const std::filesystem::path& path) const;

  // The same. From now on, any other path to that file, or into that folder, gets this name too.
  std::string adopt(const std::filesystem::path& path);

 private:
  std::filesystem::path working_directory_ = std::filesystem::current_path();
  std::map<std::filesystem::path, std::filesystem::path> adopted_;  // by real path
};

}  // namespace polder::inputs
