/* A row of progress dots for each step. Every run prints the same bytes. */
#include <mpi.h>
#include <stdio.h>
int gate_is_open(const char* name);
int main(int argc, char** argv) {
  int rank, given;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &given);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  while (!gate_is_open("end")) {
#pragma omp parallel for
    for (int tile = 0; tile < 200; ++tile) {
      for (volatile int work = 0; work < 20000; ++work) {
      }
      if (rank == 0) printf("."), fflush(stdout);
    }
    if (rank == 0) printf("\n"), fflush(stdout);
  }
  MPI_Finalize();
}
