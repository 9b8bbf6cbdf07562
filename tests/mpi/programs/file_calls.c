// file_calls ROUNDS SEED: ranks take turns to make random calls on a few names and on descriptors
// that stay open, and print every result and error number. Each round has a folder of its own.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "pace.h"

enum { kCalls = 70, kFiles = 3, kPage = 4096 };

static unsigned long story;
static int files[kFiles];
static const long* mapped[kFiles];

static unsigned draw(unsigned count) {
  story = story * 6364136223846793005UL + 1442695040888963407UL;
  return (story >> 33) % count;
}

static const char* name(void) {
  return (const char*[]){"a", "a", "a", "b", "b", "b", "./a", "c", "c", "c/a"}[draw(10)];
}

struct Call {
  unsigned kind, slot, number;
  int flags;
  mode_t mode;
  const char *first, *second;
  unsigned long bytes;
  long result, found;
  const char* text;
};

static long describe(int result, const struct stat* status, long* found) {
  if (result == 0)
    *found = status->st_mode * 1000L + (S_ISDIR(status->st_mode) ? 0 : status->st_size);
  return result;
}

static void let_go(unsigned slot) {
  if (mapped[slot]) munmap((void*)mapped[slot], kPage);
  if (files[slot] >= 0) close(files[slot]);
  mapped[slot] = NULL;
  files[slot] = -1;
}

static long reopen(const struct Call* call) {
  let_go(call->slot);
  const int file = files[call->slot] = open(call->first, call->flags, call->mode);
  if (file < 0 || (call->flags & O_ACCMODE) != O_RDONLY) return file < 0 ? -1 : 0;
  const long* const bytes = mmap(NULL, kPage, PROT_READ, MAP_SHARED, file, 0);
  if (bytes != MAP_FAILED) mapped[call->slot] = bytes;
  return bytes == MAP_FAILED ? -1 : 0;
}

static long is_same(int file, const char* path) {
  struct stat one, other;
  if (fstat(file, &one) != 0 || stat(path, &other) != 0) return -1;
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

static long peek(unsigned slot, long* found) {
  if (mapped[slot] && lseek(files[slot], 0, SEEK_END) > 0)
    *found = mapped[slot][0] ^ mapped[slot][1];
  return 0;
}

static void* make(void* argument) {
  struct Call* const call = argument;
  const int file = files[call->slot];
  struct stat status;
  unsigned share = 0;
#define CALL(weight, expression)                 \
  share += (weight);                             \
  if (call->kind < share) {                      \
    call->text = #expression;                    \
    call->result = (expression);                 \
    if (call->result < 0) call->result = -errno; \
    return NULL;                                 \
  }
  CALL(9, reopen(call))
  CALL(6, write(file, &call->bytes, sizeof call->bytes))
  CALL(1, pwrite(file, &call->bytes, sizeof call->bytes, call->number))
  CALL(4, pread(file, &call->found, sizeof call->found, call->number / 2))
  CALL(1, read(file, &call->found, sizeof call->found))
  CALL(2, peek(call->slot, &call->found))
  CALL(1, ftruncate(file, call->number))
  CALL(1, truncate(call->first, call->number))
  CALL(2, unlink(call->first))
  CALL(2, rename(call->first, call->second))
  CALL(1, link(call->first, call->second))
  CALL(1, symlink(call->first, call->second))
  CALL(1, call->number % 3 ? mkdir("c", 0777) : rmdir("c"))
  CALL(1, call->number % 2 ? fchmod(file, call->mode) : chmod(call->first, call->mode))
  CALL(1, access(call->first, call->number % 8))
  CALL(1, describe(lstat(call->first, &status), &status, &call->found))
  CALL(1, describe(stat(call->first, &status), &status, &call->found))
  CALL(2, describe(fstat(file, &status), &status, &call->found))
  CALL(1, is_same(file, call->first))
  CALL(1, umask(call->number % 2 ? 077 : 022))
  abort();
}

static struct Call draw_call(void) {
  struct Call call = {0};
  call.kind = draw(40);
  call.slot = draw(kFiles);
  call.number = draw(20);
  call.flags = (int[]){O_RDWR, O_RDWR, O_WRONLY, O_RDONLY}[draw(4)];
  call.flags |= (int[]){0, 0, 0, O_APPEND, O_TRUNC, O_EXCL, O_NOFOLLOW}[draw(7)];
  call.flags |= draw(5) ? O_CREAT : 0;
  call.mode = (mode_t[]){0777, 0740, 0700, 0555, 0300}[draw(5)];
  call.first = name();
  call.second = name();
  call.bytes = story;
  return call;
}

int main(int argc, char** argv) {
  int rank = 0, ranks = 0, level = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  memset(files, -1, sizeof files);
  for (int round = 0; goes_on(round, atoi(argv[1])); ++round) {
    const int seed = atoi(argv[2]) + round;
    char folder[16];
    unsigned char lines[kCalls][160] = {0};
    snprintf(folder, sizeof folder, "%d", seed);
    umask(022);
    if (rank == 0 && mkdir(folder, 0777) != 0) abort();
    MPI_Barrier(MPI_COMM_WORLD);
    if (chdir(folder) != 0) abort();
    story = seed;
    for (int count = 0, actor = 0; count < kCalls; ++count) {
      if (draw(4) == 0) {
        MPI_Barrier(MPI_COMM_WORLD);
        actor = (int)draw(ranks);
      }
      struct Call call = draw_call();
      const int in_thread = draw(8) == 0 && round % 8 == 7;
      if (rank != actor) continue;
      pthread_t thread;
      if (!in_thread) {
        make(&call);
      } else if (pthread_create(&thread, NULL, make, &call) || pthread_join(thread, NULL)) {
        abort();
      }
      snprintf((char*)lines[count], sizeof lines[count],
               "%6d %2d rank %d: %s, slot %u, %s %s %o %o: %ld %ld", seed, count, rank, call.text,
               call.slot, call.first, call.second, call.flags, call.mode, call.result, call.found);
    }
    MPI_Allreduce(MPI_IN_PLACE, lines, sizeof lines, MPI_UNSIGNED_CHAR, MPI_MAX, MPI_COMM_WORLD);
    for (int count = 0; count < kCalls && rank == 0; ++count) puts((char*)lines[count]);
    for (unsigned slot = 0; slot < kFiles; ++slot) let_go(slot);
    if (chdir("..") != 0) abort();
  }
  MPI_Finalize();
}
