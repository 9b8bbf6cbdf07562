// A resume may go back behind a write, observe otherwise, and never make it again. So what a write
// replaces is kept for as long as a save may need it. Only a group's first member uses this.
#pragma once

#include <filesystem>

#include "polder/core.hpp"

namespace polder::zarr {

// The files of one write that later writes have taken from the store.
class KeptWrite {
 public:
  KeptWrite(const std::filesystem::path& array, Index write);

  bool exists() const;
  void keep_until(Index superstep) const;  // in which the next write began

  // These do nothing unless it exists. The first leaves the file in the store.
  void copy_in(const std::filesystem::path& path) const;
  void move_array_in() const;
  void put_back() const;

  // Removes later writes, which a resume has taken back, and earlier ones that no resume needs.
  void drop_others(Index on_disks) const;
  void drop_all() const;

 private:
  std::filesystem::path place_of(const std::filesystem::path& path) const;

  std::filesystem::path array_;
  std::filesystem::path folder_;
  Index write_;
};

// An array's description, if it has one, and then its chunks.
std::vector<std::filesystem::path> files_of_array(const std::filesystem::path& array);

}  // namespace polder::zarr
