// Each three ranks talk only among themselves.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Comm pod = MPI_COMM_NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 3, 0, &pod);
  unsigned value = 0;
  for (int step = 0; step < 2000; ++step) {
    // The first pod stands still until the second has come far.
    while (rank == 0 && step == 20 && access(getenv("STOP_FILE"), F_OK) != 0) usleep(10000);
    value = 5 * value + rank;
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_UNSIGNED, MPI_SUM, pod);
  }
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_UNSIGNED, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("%u\n", value);
  MPI_Finalize();
}
