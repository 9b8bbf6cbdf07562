// ledger ROUNDS [large|command]: leaves a trace of each round in its files. With ROUNDS 0 it goes
// on as pace.h says, and once $LAST_FILE appears, ends its books as if for good and gives up.
#include <string.h>
#include <sys/stat.h>

#include "pace.h"

static void put(const char* name, const char* mode, int number) {
  FILE* file = fopen(name, mode);
  fprintf(file, "%d\n", number);
  fclose(file);
}

static void count(void) {
  int number = 0;
  FILE* file = fopen("counter", "r");
  if (file != NULL && (fscanf(file, "%d", &number) != 1 || fclose(file) != 0)) abort();
  put("counter", "w", number + 1);
}

static void end_books(const char* how) {
  put("summary", "a", mkdir("done", 0777));
  put("summary", "a", rename("log", "done/log"));
  if (strcmp(how, "command") == 0 && system("echo 2 >> by-command") != 0) abort();
}

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* how = argc > 2 ? argv[2] : "";
  if (rank == 0) put("log", "w", 0);
  if (rank == 0 && strcmp(how, "large") == 0 && truncate("log", 2 << 20) != 0) abort();
  for (int round = 0; goes_on(round, atoi(argv[1])); ++round) {
    put("of-all", "a", round);
    if (rank == 1) count();
    if (rank == 0) put("log", "a", round);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank != 0 || access(getenv("LAST_FILE"), F_OK) != 0) continue;
    put("log", "a", -1);
    end_books(how);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  if (rank == 0) end_books(how);
  MPI_Finalize();
}
