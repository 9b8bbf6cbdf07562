// A library to preload. The worker that takes away a file kills or freezes its machine, next to an
// append. Or it stands still amid the removal of the job's notes, or kills itself after that.
// Or it finds the disk full, or dies once it has lost the race for a folder. It also tells of a
// syncfs.
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

// With its agent, as when a machine is paused.
static void freeze(void) {
  char both[32];
  snprintf(both, sizeof both, "%d %d", getpid(), getppid());
  if (symlink(both, "../frozen") != 0) return;
  kill(getppid(), SIGSTOP);
  raise(SIGSTOP);
}

ssize_t pwritev2(int file, const struct iovec* parts, int count, off_t offset, int flags) {
  ssize_t (*real)(int, const struct iovec*, int, off_t, int) = dlsym(RTLD_NEXT, "pwritev2");
  if (unlink("../die-before") == 0) kill(0, SIGKILL);
  if (unlink("../fill-before") == 0) return errno = ENOSPC, -1;
  if (unlink("../freeze-before") == 0) freeze();
  const ssize_t written = real(file, parts, count, offset, flags);
  if (unlink("../die-after") == 0) kill(0, SIGKILL);
  return written;
}

int mkdirat(int folder, const char* path, mode_t mode) {
  int (*real)(int, const char*, mode_t) = dlsym(RTLD_NEXT, "mkdirat");
  const int result = real(folder, path, mode);
  const int error = errno;
  if (result < 0 && unlink("../die-as-the-loser") == 0) kill(0, SIGKILL);
  if (result == 0 && strcmp(path, "lock") == 0 && unlink("../stand-still-as-the-winner") == 0)
    pause();
  errno = error;
  return result;
}

int syncfs(int file) {
  int (*real)(int) = dlsym(RTLD_NEXT, "syncfs");
  unlink("../unsynced");
  return real(file);
}

int remove(const char* path) {
  int (*real)(const char*) = dlsym(RTLD_NEXT, "remove");
  const int result = real(path);
  if (result == 0 && unlink("../die-at-the-end") == 0) raise(SIGKILL);
  return result;
}

int unlinkat(int folder, const char* name, int flags) {
  int (*real)(int, const char*, int) = dlsym(RTLD_NEXT, "unlinkat");
  const int result = real(folder, name, flags);
  if (result == 0 && strstr(name, "0.notes") && unlink("../stand-still-at-the-end") == 0) pause();
  return result;
}
