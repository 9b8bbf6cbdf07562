// A library to preload. The worker that takes away a file kills its machine, next to an append,
// or itself, once it has removed the job's notes.
#include <dlfcn.h>
#include <signal.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t pwritev2(int file, const struct iovec* parts, int count, off_t offset, int flags) {
  ssize_t (*real)(int, const struct iovec*, int, off_t, int) = dlsym(RTLD_NEXT, "pwritev2");
  if (unlink("../die-before") == 0) kill(0, SIGKILL);
  const ssize_t written = real(file, parts, count, offset, flags);
  if (unlink("../die-after") == 0) kill(0, SIGKILL);
  return written;
}

int remove(const char* path) {
  int (*real)(const char*) = dlsym(RTLD_NEXT, "remove");
  const int result = real(path);
  if (result == 0 && unlink("../die-at-the-end") == 0) raise(SIGKILL);
  return result;
}
