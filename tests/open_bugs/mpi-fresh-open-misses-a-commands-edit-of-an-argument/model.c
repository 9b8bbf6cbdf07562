#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
void gate(const char* name);
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int turn = 0; turn < 2 && rank == 0; ++turn) {
    char line[100];
    FILE* file = fopen(argv[1], "r");
    fputs(fgets(line, sizeof line, file), stdout);
    if (atoi(argv[2])) fclose(file);
    if (turn == 0) system("echo second > settings");
  }
  MPI_Finalize();
}
