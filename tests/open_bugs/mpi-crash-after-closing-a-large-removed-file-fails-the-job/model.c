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
  static char block[1 << 20];
  int scratch = -1;
  long sum = 0;
  if (rank == 0) {
    for (int place = 0; place < sizeof block; ++place) block[place] = 1;
    scratch = open("scratch", O_RDWR | O_CREAT, 0644);
    for (int count = 0; count < 20; ++count) write(scratch, block, sizeof block);
    unlink("scratch");
  }
  gate("work");
  if (rank == 0) {
    lseek(scratch, 0, SEEK_SET);
    for (long size; (size = read(scratch, block, sizeof block)) > 0;)
      while (size > 0) sum += block[--size];
    close(scratch);
    fprintf(stderr, "closed.\n");
    for (volatile long work = 0; work < 2000000000; ++work) {
    }
    printf("sum %ld\n", sum);
  }
  MPI_Finalize();
}
