// One worker's shadows: the private files that take its overtaken changes, so that it can read
// them back. Failures throw std::system_error.
#pragma once

#include <filesystem>

#include "files/changes/note.hpp"

namespace polder::changes {

// Every rank may edit its part of a file that no machine could copy for each of them.
inline constexpr std::uint64_t kLargestShadowCopyBytes = std::uint64_t{64} << 20;

struct Shadow {
  Moment changed;
  std::uint32_t moves = 0;  // then, on the way back, where no position tells supersteps apart
  bool is_whole = true;     // it has all that was in the file, and not only what the worker added
  bool is_current = true;   // the worker's last change went here, and not to the file
  bool is_log = false;      // a draft: see own_files.hpp
};

// A shadow without a file stands for a name that was removed. Names are absolute.
class Shadows {
 public:
  explicit Shadows(std::filesystem::path folder) : folder_(std::move(folder)) {}
  Shadows(const Shadows&) = delete;
  ~Shadows();

  std::string path_of(const std::string& name) const { return folder_.string() + name; }
  std::string name_behind(const std::string& path) const;  // or that path, if it leads to none
  bool is_unused() const { return is_unused_; }
  const std::map<std::string, Shadow>& all() const { return shadows_; }
  const Shadow* current(const std::string& name) const;

  // These three set what a shadow holds, and the first two return whether that is all of the file.
  bool copy(const std::string& name, const std::string& file, bool needs_bytes,
            std::uint64_t most_bytes = UINT64_MAX);
  bool move(const std::string& from, const std::string& name);
  void clear(const std::string& name);

  // A folder of empty entries, named as those of `folder`, but for the names whose shadows differ.
  std::string make_listing(const std::string& folder, const std::set<std::string>& differing);

  void note(const std::string& name, Shadow shadow);
  void retire(const std::string& name);
  void give_way_to(const std::string& name);  // a change that is never diverted needs real folders
  void forget(const std::string& name);

 private:
  std::filesystem::path folder_;
  std::filesystem::path listings_ = folder_.string() + "-listings";
  std::map<std::string, Shadow> shadows_;
  bool is_unused_ = true;
};

}  // namespace polder::changes
