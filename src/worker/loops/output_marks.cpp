#include "worker/loops/output_marks.hpp"

#include <sys/stat.h>

#include <cstdio>
#include <iostream>

#include "model/environment.hpp"

namespace polder::worker {

void mark_own_output() {
  std::cout.flush();
  std::clog.flush();
  for (std::FILE* const stream : {stdout, stderr}) {
    // A program may have put a file of its own in the place of the agent's pipe.
    struct stat status {};
    if (::fstat(::fileno(stream), &status) != 0 || !S_ISFIFO(status.st_mode)) continue;
    std::fprintf(stream, "\n%s\n", kOutputMark);
    std::fflush(stream);
  }
}

}  // namespace polder::worker
