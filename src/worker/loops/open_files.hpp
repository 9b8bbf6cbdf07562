// The descriptors through which this process writes, and how to lead one to another file.
#pragma once

#include <filesystem>
#include <vector>

#include "os/descriptor.hpp"

namespace polder::worker {

std::vector<int> writable_descriptors();  // but the standard streams
std::string path_of(int descriptor);      // under /proc

Descriptor open_like(int descriptor, const std::filesystem::path& path, int more_flags = 0);
void replace(int descriptor, const Descriptor& other);

// Those of C and of gfortran. A worker that is ended does not close them.
void flush_streams();

}  // namespace polder::worker
