// The files that this process has mapped for writing.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "os/descriptor.hpp"

namespace polder::worker {

struct Mapping {
  void* start = nullptr;
  std::size_t size = 0;
  off_t offset = 0;
  ino_t inode = 0;
  std::string path;
};

// `sharing` is MAP_SHARED or MAP_PRIVATE.
std::vector<Mapping> writable_mappings(int sharing);
void map_anew(const Mapping& mapping, const Descriptor& file, int sharing);

// While it lives, stores through the mappings that were there reach no file. Then they are dropped.
// Files that this process has begun stay as they are.
class DetachedMappings {
 public:
  DetachedMappings();
  DetachedMappings(const DetachedMappings&) = delete;
  DetachedMappings& operator=(const DetachedMappings&) = delete;
  ~DetachedMappings();

 private:
  std::vector<Mapping> detached_;
};

}  // namespace polder::worker
