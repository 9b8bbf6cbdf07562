// detour FILE [COMMAND]: goes round as pace.h says. If it finds $LAST_FILE, it appends to a file
// that it has never looked at, or runs a command, and gives up.
#include "pace.h"

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int round = 0; goes_on(round, 0); ++round) {
    if (rank != 0 || access(getenv("LAST_FILE"), F_OK) != 0) continue;
    if (argc > 2) {
      if (system(argv[2]) != 0) abort();
    } else {
      FILE* file = fopen(argv[1], "a");
      fputs("warning\n", file);
      fclose(file);
    }
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
