// The descriptors through which this process writes, and how to lead one to another file.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "os/descriptor.hpp"

namespace polder::worker {

std::vector<int> writable_descriptors();  // but the standard streams
std::string path_of(int descriptor);      // under /proc
std::string file_of(int descriptor);
std::optional<std::string> file_of_shadow(const std::string& path);

Descriptor open_like(int descriptor, const std::filesystem::path& path, int more_flags = 0);
void replace(int descriptor, const Descriptor& other);

// A stream that is known to bear a move. A library with a bare descriptor, such as netCDF, may
// remember its place and leave out a seek.
struct Stream {
  int descriptor = 0;
  std::optional<int> unit;  // of gfortran
  bool has_written = false;

  std::int64_t place() const;
  void move_to(std::int64_t place) const;
};

// Those of C, C++, gfortran and the binding. A worker that is ended does not close them.
std::vector<Stream> flush_streams();

}  // namespace polder::worker
