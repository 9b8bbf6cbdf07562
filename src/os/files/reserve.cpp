#include "os/files/reserve.hpp"

#include <fcntl.h>

#include "os/descriptor.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder {

void Reserve::hold(std::size_t bytes) {
  if (bytes <= bytes_) return;
  const std::string what = "cannot write " + path_.string();
  const Descriptor file(checked(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), what));
  if (const int error = ::posix_fallocate(file.get(), 0, static_cast<off_t>(bytes)))
    throw std::system_error(error, std::generic_category(), what);
  bytes_ = bytes;
}

void Reserve::spend_on(const std::filesystem::path& path, std::span<const std::string_view> parts) {
  const std::string what = "cannot write " + path.string();
  const Descriptor file(checked(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), what));
  bytes_ = 0;
  for (const std::string_view part : parts) {
    if (const std::error_code error = write_fully(file.get(), part))
      throw std::system_error(error, what);
  }
  checked(::ftruncate(file.get(), ::lseek(file.get(), 0, SEEK_CUR)), what);
  checked(::fsync(file.get()), what);
  rename_durably(path_, path);
}

void Reserve::release() {
  std::error_code ignored;  // it is only a waste of space
  std::filesystem::remove(path_, ignored);
  bytes_ = 0;
}

}  // namespace polder
