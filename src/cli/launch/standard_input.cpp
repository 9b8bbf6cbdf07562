#include "cli/launch/standard_input.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <filesystem>

#include "model/standard_input.hpp"

namespace polder {

std::vector<Descriptor> offer_standard_input(bool to_other_hosts) {
  namespace fs = std::filesystem;
  const fs::path descriptors = fs::canonical("/proc/self/fd");
  const fs::path input = descriptors / std::to_string(STDIN_FILENO);
  std::error_code has_no_name;
  const fs::path name = fs::canonical(input, has_no_name);

  std::vector<Descriptor> spool;
  std::string file;
  ::unsetenv(kInputPipeVariable);
  if (fs::is_regular_file(input) || name == "/dev/null") {
    file = to_other_hosts ? name : input;
    if (const off_t offset = ::lseek(STDIN_FILENO, 0, SEEK_CUR); offset > 0 && !file.empty())
      file.insert(0, std::to_string(offset));
  } else if (fs::is_fifo(input) && !to_other_hosts) {
    spool.emplace_back(checked(::memfd_create("input", MFD_CLOEXEC), "memfd_create"));
    file = descriptors / std::to_string(spool.back().get());
    ::setenv(kInputPipeVariable, input.c_str(), 1);
  }
  ::setenv(kInputFileVariable, file.c_str(), 1);
  return spool;
}

std::vector<Descriptor> renew_offer_of_standard_input() {
  std::vector<Descriptor> kept;
  for (const char* const variable : {kInputFileVariable, kInputPipeVariable}) {
    const char* const value = std::getenv(variable);
    const std::string offer = value != nullptr ? value : "";
    const std::size_t start = offer.find('/');
    if (start == std::string::npos || !offer.substr(start).starts_with("/proc/")) continue;
    Descriptor own(::open(&offer[start], O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!own) continue;
    const std::string path = std::filesystem::canonical("/proc/self/fd");
    ::setenv(variable, fmt::format("{}{}/{}", offer.substr(0, start), path, own.get()).c_str(), 1);
    kept.push_back(std::move(own));
  }
  return kept;
}

}  // namespace polder
