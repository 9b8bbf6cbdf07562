#include "os/files/standard_input.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "model/standard_input.hpp"
#include "os/descriptor.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

// A splice moves bytes at one stroke, so a process that is killed here loses none.
void drain(const char* pipe_path, const char* file_path) {
  const Descriptor pipe(::open(pipe_path, O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  const Descriptor file(checked(::open(file_path, O_WRONLY | O_CLOEXEC), file_path));
  checked(::fcntl(pipe.get(), F_SETFL, 0), pipe_path);
  ::flock(file.get(), LOCK_EX);
  ::lseek(file.get(), 0, SEEK_END);
  while (checked(::splice(pipe.get(), nullptr, file.get(), nullptr, 1 << 20, 0), pipe_path) > 0) {
  }
}

}  // namespace

std::optional<std::string> read_offered_input() {
  const char* const offer = std::getenv(kInputFileVariable);
  if (offer == nullptr || *offer == '\0') return std::nullopt;
  char* path = nullptr;
  const std::size_t offset = std::strtoull(offer, &path, 10);
  if (const char* const pipe = std::getenv(kInputPipeVariable)) drain(pipe, path);
  return read_file(path).erase(0, offset);
}

}  // namespace polder
