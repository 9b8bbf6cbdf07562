// uneven ROUNDS SEED: neighbours trade values in turn, so ranks finish at different boundaries. The
// seed decides only where each rank is slow. Now and then, the order of arrivals shows.
#include "pace.h"

static int rank, ranks;
static unsigned value;

static void work(int microseconds) {
  if (microseconds > 0) usleep(microseconds);
}

static void trade(int other, int pause) {
  unsigned got = 0;
  if (other < 0 || other >= ranks) return;
  if (other < rank) MPI_Send(&value, 1, MPI_UNSIGNED, other, 0, MPI_COMM_WORLD);
  MPI_Recv(&got, 1, MPI_UNSIGNED, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (other > rank) MPI_Send(&value, 1, MPI_UNSIGNED, other, 0, MPI_COMM_WORLD);
  value = 3 * value + got + rank;
  work(pause);
}

static void go_round(int rounds, int seed) {
  enum { PERIOD = 50 };
  for (int round = 0; goes_on(round, rounds); ++round) {
    trade(rank - 1, (seed >> rank & 1) * 1000);
    trade(rank + 1, (seed >> (rank + 8) & 1) * 1000);
    if (rank > 0) MPI_Send(&value, 1, MPI_UNSIGNED, 0, 1, MPI_COMM_WORLD);
    if (round % (2 * PERIOD) == PERIOD - 2 - rank) printf("rank %d has %u\n", rank, value);
    if (rank > 0 || round % PERIOD != PERIOD - 1) continue;
    for (int left = PERIOD * (ranks - 1); left > 0; --left) {
      MPI_Status status;
      MPI_Recv(&value, 1, MPI_UNSIGNED, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &status);
      printf("%d%s", status.MPI_SOURCE, left == 1 ? "\n" : "");
    }
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  go_round(atoi(argv[1]), atoi(argv[2]));
  MPI_Finalize();
}
