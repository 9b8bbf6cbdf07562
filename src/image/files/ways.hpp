// A copy of a job still has the names of the original's notebooks. So each notebook tells how the
// program came to its folder, and a run leaves alone those to which it would not come.
#pragma once

#include <set>

#include "image/files/notebook.hpp"

namespace polder::image {

// All folders are real paths, and have a notebook.
class Ways {
 public:
  explicit Ways(const Author& author) : author_(author) {}

  // Before the change of a file that the program calls `name`.
  void note(const Notebook& book, const std::string& name);

  bool is_left_behind(const std::string& folder);
  void return_to(const std::string& folder) {
    require_no_originals(folder, true);
    is_left_behind_[folder] = false;
  }

  // The other folder with the same notebook to which the program's relative names now lead.
  std::optional<std::string> copy_of(const std::string& folder) const;
  // Throws Obstacle if this is a copy of a job whose original is still there, and the folder is one
  // that the program of both would come to, or is coming to now.
  void require_no_originals(const std::string& folder, bool is_coming) const;

 private:
  struct Way {
    std::string start;
    std::string path;  // from there. Empty if the folder is reached from anywhere
  };

  std::vector<Way> ways_to(const std::string& folder) const;
  bool is_copy(const std::string& other, const std::string& folder) const;

  const Author& author_;
  std::set<std::pair<std::string, std::string>> noted_;  // a notebook's folder, and a name's
  std::map<std::string, bool> is_left_behind_;
};

}  // namespace polder::image
