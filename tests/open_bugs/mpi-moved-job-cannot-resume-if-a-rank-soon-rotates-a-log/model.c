#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int gate_is_open(const char* name);
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  FILE* log = NULL;
  for (int step = 0, left = 3; left > 0; ++step) {
    char name[40];
    sprintf(name, "log.%d", step);
    if (rank == 0) log = fopen("log", "w"), fputs("head\n", log), fflush(log);
    for (int sweep = 0; sweep < 4; ++sweep) MPI_Barrier(MPI_COMM_WORLD);
    left -= gate_is_open("end");
    if (rank == 1) rename("log", name);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fputs("tail\n", log), fclose(log);
  }
  MPI_Finalize();
}
