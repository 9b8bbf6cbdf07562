/* Rank 2 keeps a file open, and writes one level for two seconds before it writes the last. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  int rank;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int file = rank == 2 ? open("level", O_WRONLY | O_CREAT, 0600) : -1;
  if (rank == 2) {
    for (int turn = 0; turn < 2000; ++turn) {
      if (pwrite(file, "1", 1, 0) != 1) return 1;
      usleep(1000);
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2 && pwrite(file, "3", 1, 0) != 1) return 1;
  return MPI_Finalize();
}
