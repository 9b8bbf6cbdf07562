#include "os/preload/open_copies.hpp"

#include <sys/sysmacros.h>

#include <array>
#include <atomic>
#include <cerrno>

#include "os/preload/next.hpp"

namespace polder::preload {
namespace {

// By descriptor, modulo its size. An entry holds only while the descriptor leads to that copy.
struct OpenCopy {
  std::atomic<std::uint64_t> key;
  Identity original;
};
std::array<OpenCopy, 4096> open_copies;

}  // namespace

Identity identity_of(int folder, const char* path) {
  struct stat status {};
  const int error = errno;
  POLDER_NEXT(fstatat)(folder, path, &status, 0);
  errno = error;
  return {status.st_dev, status.st_ino};
}

void note_open_copy(int descriptor, Identity original) {
  struct stat status {};
  if (POLDER_NEXT(fstat)(descriptor, &status) < 0) return;
  OpenCopy& copy = open_copies[descriptor % open_copies.size()];
  copy.original = original;
  copy.key = key_of(status);
}

Identity original_of(int descriptor) {
  const OpenCopy& copy = open_copies[descriptor % open_copies.size()];
  struct stat status {};
  const bool holds =
      copy.key != 0 && POLDER_NEXT(fstat)(descriptor, &status) == 0 && key_of(status) == copy.key;
  return holds ? copy.original : Identity();
}

int with_identity(int result, struct stat* status, Identity identity) {
  if (result == 0 && identity.inode != 0) {
    status->st_dev = identity.device;
    status->st_ino = identity.inode;
  }
  return result;
}

int with_identity(int result, struct statx* status, Identity identity) {
  if (result == 0 && identity.inode != 0) {
    status->stx_dev_major = major(identity.device);
    status->stx_dev_minor = minor(identity.device);
    status->stx_ino = identity.inode;
  }
  return result;
}

}  // namespace polder::preload
