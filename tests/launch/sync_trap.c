// Preloaded into the forecast. Holds the first worker that syncs a file whose path matches
// TRAP_PATTERN, once TRAP_SKIP such have passed. TRAP_FOLDER then has a link `sprung` to the name
// of its host, and a file `release` there lets it go on.
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int matches;

// By system calls, so that the agent hears nothing of it.
static void spring(void) {
  char host[256] = "", path[4096];
  gethostname(host, sizeof host - 1);
  snprintf(path, sizeof path, "%s/sprung", getenv("TRAP_FOLDER"));
  if (syscall(SYS_symlinkat, host, AT_FDCWD, path) != 0) return;
  snprintf(path, sizeof path, "%s/release", getenv("TRAP_FOLDER"));
  while (syscall(SYS_faccessat, AT_FDCWD, path, F_OK) != 0) usleep(1000);
}

int fsync(int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  syscall(SYS_readlinkat, AT_FDCWD, link, path, sizeof path - 1);
  // Early results are due once a forecast has run for 3 s.
  static atomic_int has_dawdled;
  if (getenv("TRAP_DAWDLES") && fnmatch("*/gauges.csv", path, 0) == 0 && !has_dawdled++) sleep(3);
  if (fnmatch(getenv("TRAP_PATTERN"), path, 0) == 0 && matches++ == atoi(getenv("TRAP_SKIP")))
    spring();
  return (int)syscall(SYS_fsync, file);
}
