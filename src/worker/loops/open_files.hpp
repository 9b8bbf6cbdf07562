// The descriptors through which this process writes, and how to lead one to another file.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "os/descriptor.hpp"
#include "worker/loops/fortran_units.hpp"

namespace polder::worker {

bool is_redirected(int standard_stream);  // to a file, by the program itself
std::vector<int> writable_descriptors();  // but the other standard streams
std::set<int> descriptors_of_results();   // those of files that are not unprotected
std::string path_of(int descriptor);      // under /proc
std::string file_of(int descriptor);
std::string name_of(int descriptor);  // also of a shadow
std::optional<std::string> file_of_shadow(const std::string& path);

Descriptor open_like(int descriptor, const std::filesystem::path& path, int more_flags = 0);
void replace(int descriptor, const Descriptor& other);
void leave_shadow(int descriptor, const Descriptor& file);  // the same

// A stream may be in use for as long as the job runs.
inline constexpr std::chrono::seconds kLongestWaitForStream{1};

// A stream that is known to bear a move. A library with a bare descriptor that seeks, such as
// netCDF, may remember its place and leave out a seek.
struct Stream {
  int descriptor = 0;
  std::optional<Unit> unit;
  bool has_written = false;

  bool writes_in_sequence() const;
  int opening() const;  // the same for all that one superstep has opened
  std::int64_t place() const;
  void move_to(std::int64_t place) const;
};

struct OpenFiles {
  std::set<int> descriptors;
  std::vector<Stream> streams;
};

// Those of C, C++, gfortran and the binding. A worker that is ended does not close them.
OpenFiles flush_streams();

}  // namespace polder::worker
