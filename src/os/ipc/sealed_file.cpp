#include "os/ipc/sealed_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <filesystem>

namespace polder {

SealedFile::SealedFile(std::string_view content) {
  constexpr std::string_view kWhat = "cannot keep a file in memory";
  file_ = Descriptor(checked(::memfd_create("polder", MFD_CLOEXEC | MFD_ALLOW_SEALING), kWhat));
  while (!content.empty()) {
    content.remove_prefix(checked(::write(file_.get(), content.data(), content.size()), kWhat));
  }
  checked(::fcntl(file_.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK), kWhat);
}

std::string SealedFile::path() const {
  static const std::string self = std::filesystem::read_symlink("/proc/self");
  return fmt::format("/proc/{}/fd/{}", self, file_.get());
}

}  // namespace polder
