// Gives a file the same name on every machine, however a program spells its path.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

namespace polder::inputs {

// Where its links lead. A relative path stays so, if that is in the working directory.
std::string target_of(const std::filesystem::path& path);

class Names {
 public:
  // It resolves no link, because a feed may point one at its next version.
  std::string of(const std::filesystem::path& path) const;

  // The same. From now on, any other path to that file, or into that folder, gets this name too.
  std::string adopt(const std::filesystem::path& path);

  // The same for a word of the command. An absolute one keeps its name in any working directory.
  std::string adopt_word(const std::filesystem::path& word);
  // A program has resolved this path, so what its links lead to gets their names.
  void adopt_links_of(const std::filesystem::path& path);

  // Links may have been switched. Their new targets get those names as well.
  void follow_links();
  std::size_t adopted_count() const { return adopted_.size(); }

 private:
  void add(const std::string& real, const std::string& name);

  std::filesystem::path working_directory_ = std::filesystem::current_path();
  std::map<std::string, std::string> adopted_;  // by real path
  std::set<std::string> names_;                 // the same
};

}  // namespace polder::inputs
