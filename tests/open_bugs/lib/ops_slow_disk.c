// Preloaded, this makes the files of saves as slow as READ_RATE and WRITE_RATE, in bytes a second.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static ssize_t take_time(const char* variable, int file, ssize_t bytes) {
  const char* rate = getenv(variable);
  if (rate == NULL || bytes <= 0) return bytes;
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0 || strstr(path, "/saves/job-") == NULL)
    return bytes;
  const double seconds = bytes / atof(rate);
  struct timespec left = {(time_t)seconds, (long)((seconds - (time_t)seconds) * 1e9)};
  while (nanosleep(&left, &left) < 0) continue;
  return bytes;
}

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

ssize_t pread(int file, void* out, size_t size, off_t at) {
  return take_time("READ_RATE", file, NEXT(pread)(file, out, size, at));
}

ssize_t pread64(int file, void* out, size_t size, off64_t at) { return pread(file, out, size, at); }

ssize_t writev(int file, const struct iovec* parts, int count) {
  return take_time("WRITE_RATE", file, NEXT(writev)(file, parts, count));
}
