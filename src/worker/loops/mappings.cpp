#include "worker/loops/mappings.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "model/errors.hpp"
#include "os/ipc/write_guard.hpp"

namespace polder::worker {
namespace {

// None for shared memory, a device, or a file that has lost its name.
Descriptor open_file_of(const Mapping& mapping) {
  struct stat status {};
  const bool is_file = ::stat(mapping.path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
                       status.st_ino == mapping.inode;
  return Descriptor(is_file ? ::open(mapping.path.c_str(), O_RDWR | O_CLOEXEC) : -1);
}

// The program may have unmapped some of it since.
Mapping common_part(const Mapping& one, const Mapping& other) {
  char* const first = static_cast<char*>(one.start);
  char* const start = std::max(first, static_cast<char*>(other.start));
  char* const end = std::min(first + one.size, static_cast<char*>(other.start) + other.size);
  if (start >= end || one.inode != other.inode) return {};
  return {start, static_cast<std::size_t>(end - start), one.offset + (start - first), one.inode,
          one.path};
}

}  // namespace

std::vector<Mapping> writable_mappings(int sharing) {
  std::vector<Mapping> found;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::istringstream fields(line);
    Mapping mapping;
    void* end = nullptr;
    std::string access;
    std::string device;
    fields >> mapping.start;
    fields.ignore() >> end >> access >> std::hex >> mapping.offset >> device >> std::dec >>
        mapping.inode >> std::ws;
    std::getline(fields, mapping.path);
    mapping.size = static_cast<char*>(end) - static_cast<char*>(mapping.start);
    if (access == (sharing == MAP_SHARED ? "rw-s" : "rw-p")) found.push_back(std::move(mapping));
  }
  return found;
}

void map_anew(const Mapping& mapping, const Descriptor& file, int sharing) {
  const void* mapped = ::mmap(mapping.start, mapping.size, PROT_READ | PROT_WRITE,
                              sharing | MAP_FIXED | MAP_NORESERVE, file.get(), mapping.offset);
  POLDER_ASSERT(mapped == mapping.start);
}

DetachedMappings::DetachedMappings() {
  for (Mapping& mapping : writable_mappings(MAP_SHARED)) {
    const Descriptor file = open_file_of(mapping);
    if (!file || has_begun(mapping.path.c_str())) continue;
    map_anew(mapping, file, MAP_PRIVATE);
    detached_.push_back(std::move(mapping));
  }
}

DetachedMappings::~DetachedMappings() {
  if (detached_.empty()) return;
  for (const Mapping& present : writable_mappings(MAP_PRIVATE)) {
    for (const Mapping& detached : detached_) {
      const Mapping part = common_part(present, detached);
      if (const Descriptor file = open_file_of(part)) map_anew(part, file, MAP_SHARED);
    }
  }
}

}  // namespace polder::worker
