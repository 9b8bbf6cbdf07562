// files ROUNDS shared|own: writes files in ways that a plain replay would spoil. With `shared`, all
// ranks also write the same ones.
#include <dirent.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

#include "pace.h"

static int rank, ranks, round_number;

static void require(int condition, const char* what) {
  if (condition) return;
  perror(what);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static void put(const char* name, const char* mode, int number) {
  FILE* file = fopen(name, mode);
  require(file != NULL, name);
  fprintf(file, "%d%.*s\n", number, round_number % 5, ".....");
  fclose(file);
}

// As netCDF and HDF5 do.
static void edit_in_place(int file) {
  for (int edit = 0; edit < 8; ++edit) {
    char bytes[100] = {(char)round_number, (char)edit};
    const int from = rand() % 1000, to = rand() % 1000;
    bytes[2] = (char)pread(file, bytes + 3, 90, from);
    require(pwrite(file, bytes, sizeof bytes, to) > 0, "pwrite");
    if (rand() % 8 == 0) require(ftruncate(file, 500 + from) == 0, "ftruncate");
  }
}

static void write_own(FILE* journal) {
  fprintf(journal, "%d\n", round_number);
  fflush(journal);
  put("log", "a", round_number);

  int count = 0;
  FILE* counter = fopen("counter", "r");
  if (counter != NULL) require(fscanf(counter, "%d", &count) == 1 && !fclose(counter), "counter");
  put("counter", "w", count + 1);

  if (round_number % 4 != 0) return;
  char name[32];
  snprintf(name, sizeof name, "frame%d", round_number);
  require(mkdir(name, 0777) == 0, name);
  FILE* restart = fopen("restart", "w");  // too large for the image to keep
  fseek(restart, 1 << 20, SEEK_SET);
  require(fputs(name, restart) >= 0 && fclose(restart) == 0, "restart");
  put("draft", "w", round_number);
  if (round_number > 0) require(rename("latest", strcat(name, "/before")) == 0, "latest");
  require(rename("draft", "latest") == 0, "draft");
}

static void write_shared(void) {
  put("../at-once", "a", rank);
  for (int turn = 0; turn < ranks; turn += ranks - 1) {
    if (turn == rank) put("../in-turn", "a", rank);
    char name[32];
    snprintf(name, sizeof name, "../table%d", round_number);
    if (turn == rank) put(name, rank == 0 ? "w" : "a", rank);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  struct dirent** entries = NULL;
  if (rank == 0) printf("%d entries\n", scandir(".", &entries, NULL, NULL));
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int shares = strcmp(argv[2], "shared") == 0;
  if (shares && rank == 0) require(system("echo once >> by-command") == 0, "system");
  char name[32];
  snprintf(name, sizeof name, "rank%d", rank);
  require(mkdir(name, 0777) == 0 && chdir(name) == 0, name);
  FILE* journal = fopen("journal", "w");
  const int records = open("records", O_RDWR | O_CREAT, 0666);
  for (; goes_on(round_number, atoi(argv[1])); ++round_number) {
    edit_in_place(records);
    write_own(journal);
    if (shares) write_shared();
  }
  MPI_Finalize();
}
