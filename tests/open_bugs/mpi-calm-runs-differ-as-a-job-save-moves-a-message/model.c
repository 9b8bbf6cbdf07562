/* Two groups, one in each pod, iterate by themselves. The first sends one hint, which the second
 * takes when it comes. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, came = -1;
  double x = 1, hint = 2;
  MPI_Comm group;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 3, rank, &group);
  for (int step = 0; step < 600; ++step) {
    if (rank == 0 && step == 200) MPI_Send(&hint, 1, MPI_DOUBLE, 3, 0, MPI_COMM_WORLD);
    if (rank == 3 && step == 50) fprintf(stderr, "at step 50\n");
    int is_there = 0;
    if (rank == 3) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &is_there, MPI_STATUS_IGNORE);
    if (is_there) {
      MPI_Recv(&hint, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      x += hint, came = step;
    }
    usleep(step < 120 ? atoi(argv[1]) : 100); /* work */
    MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, group);
    x *= 1.001 / 3;
  }
  if (rank == 3) printf("hint at step %d, result %.17g\n", came, x);
  MPI_Finalize();
}
