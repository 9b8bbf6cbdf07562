#include "cli/launch/standard_input.hpp"

#include <sys/mman.h>

#include <filesystem>

#include "model/standard_input.hpp"

namespace polder {

Descriptor offer_standard_input(bool to_other_hosts) {
  namespace fs = std::filesystem;
  const fs::path descriptors = fs::canonical("/proc/self/fd");
  const fs::path input = descriptors / std::to_string(STDIN_FILENO);
  std::error_code has_no_name;
  const fs::path name = fs::canonical(input, has_no_name);

  Descriptor spool;
  fs::path file;
  ::unsetenv(kInputPipeVariable);
  if (fs::is_regular_file(input) || name == "/dev/null") {
    file = to_other_hosts ? name : input;
  } else if (fs::is_fifo(input) && !to_other_hosts) {
    spool = Descriptor(checked(::memfd_create("input", MFD_CLOEXEC), "memfd_create"));
    file = descriptors / std::to_string(spool.get());
    ::setenv(kInputPipeVariable, input.c_str(), 1);
  }
  ::setenv(kInputFileVariable, file.c_str(), 1);
  return spool;
}

}  // namespace polder
