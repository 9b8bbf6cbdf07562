// frames FOLDER [FILE]: goes round as pace.h says. In each round, rank 0 writes a frame and a line
// of an open log in the folder. If it finds $LAST_FILE, it also reads the file, or appends to it if
// its name ends in `.log`.
#include <string.h>

#include "pace.h"

int main(int argc, char** argv) {
  int rank = 0;
  char name[4096];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  snprintf(name, sizeof name, "%s/log", argv[1]);
  FILE* log = rank == 0 ? fopen(name, "w") : NULL;
  for (int round = 0; goes_on(round, 0); ++round) {
    if (rank != 0) continue;
    snprintf(name, sizeof name, "%s/frame%d", argv[1], round);
    FILE* frame = fopen(name, "wx");
    if (frame == NULL) abort();
    fclose(frame);
    fprintf(log, "%d\n", round);
    fflush(log);
    if (argc > 2 && access(getenv("LAST_FILE"), F_OK) == 0)
      fclose(fopen(argv[2], strstr(argv[2], ".log") != NULL ? "a" : "r"));
  }
  MPI_Finalize();
}
