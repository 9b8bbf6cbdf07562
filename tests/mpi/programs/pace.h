// A program that a test injures goes round until $STOP_FILE appears, so every fault meets it
// at work. Its last line tells the number of rounds, and a second run is given that number.
#pragma once

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static inline int goes_on(int round, int rounds) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int more = round < rounds;
  if (rounds == 0) {
    if (rank == 0) usleep(30000);
    more = rank == 0 && access(getenv("STOP_FILE"), F_OK) != 0;
  }
  MPI_Bcast(&more, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (!more && rank == 0) printf("rounds %d\n", round);
  return more;
}
