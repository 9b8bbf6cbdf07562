#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
void gate(const char* name);
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int file = open("scratch", O_RDWR | O_CREAT, 0644);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) unlink("scratch");
  gate("save");
  if (rank == 0) pwrite(file, "0123456789", 10, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) ftruncate(file, 3);
  gate("work");
  if (rank == 0) pwrite(file, "x", 1, 3), printf("size %ld\n", lseek(file, 0, SEEK_END));
  MPI_Finalize();
}
