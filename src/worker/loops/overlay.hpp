// A private layer over the file system. What is changed or removed in it stays as it is for all
// other processes. Free names, and files that this process has begun, are used as they are.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "os/descriptor.hpp"

namespace polder::worker {

// Gives `stand_in` the size of `file`, and the first bytes too if these open flags can read them.
void imitate(const std::filesystem::path& file, const Descriptor& stand_in, int flags);

class Overlay {
 public:
  using Path = std::filesystem::path;

  Overlay() = default;
  Overlay(const Overlay&) = delete;
  Overlay& operator=(const Overlay&) = delete;
  ~Overlay();

  // What to use in place of an absolute path that is opened with these flags, if anything.
  std::optional<Path> divert(const Path& path, int flags);
  std::optional<std::pair<Path, Path>> divert_rename(const Path& from, const Path& to);

  bool is_empty() const { return folder_.empty(); }
  std::optional<Path> original_of(const Path& stand_in) const;

 private:
  Path name_of(const Path& path, bool follows_link) const;
  Path stand_in_of(const Path& name) const { return folder_ / name.relative_path(); }
  bool is_covered(const Path& name) const;
  bool is_own(const Path& name) const;
  bool needs_cover(const Path& name) const;
  Path cover(const Path& name, int flags);

  Path folder_;  // of the stand-ins, from the first one on
  std::set<Path> covered_;
  std::set<Path> new_;
};

}  // namespace polder::worker
