// restarts ROUNDS [FOLDER]: keeps restart files and logs under names that change hands.
#include <fcntl.h>
#include <sys/stat.h>

#include "pace.h"

static int rank, round_number;

static void require(int condition, const char* what) {
  if (!condition) perror(what), MPI_Abort(MPI_COMM_WORLD, 1);
}

static const char* numbered(const char* format, int number) {
  static char name[64];
  snprintf(name, sizeof name, format, number);
  return name;
}

static void put(const char* name, int flags, int place) {
  const int file = open(name, O_WRONLY | O_CREAT | flags, 0666);
  require(pwrite(file, numbered("%7d\n", round_number), 8, 8 * place) == 8, "pwrite");
  close(file);
}

static void save_together(void) {
  if (rank == 0) require(mkdir("draft", 0777) == 0, "mkdir");
  MPI_Barrier(MPI_COMM_WORLD);
  put("slices", 0, rank);
  put(numbered("draft/%d", rank), O_TRUNC, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 0) return;
  require(rename("slices", numbered("slices%d", round_number)) == 0, "slices");
  require(rename("draft", numbered("restart%d", round_number)) == 0, "draft");
  require(rename("log", numbered("log%d", round_number)) == 0, "log");
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (argc > 2) require(chdir(argv[2]) == 0, argv[2]);
  for (; goes_on(round_number, atoi(argv[1])); ++round_number) {
    if (rank == 0) put("log", O_APPEND, 0);
    put("alike", O_APPEND, 0);
    if (round_number % 3 == 2) save_together();
  }
  MPI_Finalize();
}
