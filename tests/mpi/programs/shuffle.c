// shuffle ROUNDS FOLDER: ranks take turns to change files and folders there at random. All that a
// rank finds enters what it writes next, so one byte out of place shows in the end.
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>

#include "pace.h"

enum { kLarge = 1100000 };

static unsigned long story;

static unsigned draw(unsigned count) {
  story = story * 6364136223846793005UL + 1442695040888963407UL;
  return (story >> 33) % count;
}

static const char* folder(void) { return (const char*[]){"a", "b", "a/c", "old"}[draw(4)]; }

static const char* name(void) {
  static char names[2][16];
  static int turn;
  snprintf(names[turn ^= 1], sizeof names[0], "%s/", draw(5) == 0 ? "." : folder());
  snprintf(strchr(names[turn], 0), 2, "%u", draw(2));
  return names[turn];
}

static void edit(int flags) {
  const int file = open(name(), O_RDWR | O_CREAT | flags, 0666);
  if (file < 0) return;
  off_t place = draw(2) * (off_t)kLarge;
  place += draw(20);
  unsigned long found = 0;
  story += pread(file, &found, sizeof found, place) + lseek(file, 0, SEEK_END);
  story += found;
  if (pwrite(file, &story, sizeof story, place) < 0) abort();
  if (draw(8) == 0 && ftruncate(file, place + 3) < 0) abort();
  close(file);
}

static void change(void) {
  const unsigned kind = draw(12);
  const char* const first = kind < 9 ? name() : folder();
  long result = 0;
  if (kind < 6) edit((int[]){0, O_APPEND, O_TRUNC}[kind % 3]);
  if (kind == 6) result = unlink(first);
  if (kind == 7 || kind == 8) result = rename(first, name());
  if (kind == 9) result = mkdir(first, 0777);
  if (kind == 10) result = rmdir(first);
  if (kind == 11) result = rename(first, folder());
  story += result;
}

int main(int argc, char** argv) {
  int rank = 0, ranks = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (chdir(argv[2]) != 0) abort();
  if (rank == 0) close(creat("old/0", 0666));  // so that folder may get notes of its own
  MPI_Barrier(MPI_COMM_WORLD);
  story = rank + 100L * (argc > 3 ? atoi(argv[3]) : 0);
  for (int round = 0; goes_on(round, atoi(argv[1])); ++round) {
    for (int count = 0; count < 5 && rank == round % ranks; ++count) change();
    FILE* log = fopen("log", "a");
    fprintf(log, "%d\n", round);
    fclose(log);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
