/* Two groups of three ranks take steps. Rank 0 prints a line for each. Rank 1 has a fault of its
 * own in step 300. */
#include <mpi.h>
#include <stdio.h>

int main(int count, char** words) {
  int rank;
  MPI_Comm group;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 3, rank, &group);
  for (int step = 1; step <= 400; ++step) {
    if (rank == 0) printf("step %d\n", step);
    MPI_Barrier(group);
    int* volatile nowhere = NULL;
    if (rank == 1 && step == 300) *nowhere = 1;
  }
  return MPI_Finalize();
}
