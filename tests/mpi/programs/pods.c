// Each three ranks talk only among themselves, until the file $STOP_FILE appears.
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
  int stops = 0;
  for (int step = 0; !stops; ++step) {
    usleep(2000);
    int sum = step + rank % 3;
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, pod);
    if (sum != 3 * step + 3) MPI_Abort(pod, 1);
    stops = access(getenv("STOP_FILE"), F_OK) == 0;
    MPI_Bcast(&stops, 1, MPI_INT, 0, pod);
  }
  // With no call of MPI in between.
  if (rank == 0) fclose(fopen("sign", "w"));
  while (rank == 3 && access("sign", F_OK) != 0) usleep(50000);
  if (rank == 3) printf("seen\n");
  MPI_Finalize();
}
