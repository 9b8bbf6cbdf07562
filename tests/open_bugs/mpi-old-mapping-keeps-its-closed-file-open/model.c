#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
void gate(const char* name);
static void map_and_close(int file, int unmaps) {
  void* mapping = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0);
  close(file);
  if (unmaps) munmap(mapping, 4096);
}
int main(int argc, char** argv) {
  int rank;
  char text[20] = {0};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    map_and_close(open("forcing", O_RDONLY), atoi(argv[1]));
    const int script = open("script", O_WRONLY | O_CREAT, 0755);
    write(script, "#!/bin/sh\n", 10);
    close(script);
    map_and_close(open("script", O_RDONLY), atoi(argv[1]));
    printf("script: %d\n", system("./script") >> 8);
    fflush(stdout);
  }
  gate("work");
  if (rank == 0) read(open("forcing", O_RDONLY), text, 19), printf("forcing: %s\n", text);
  MPI_Finalize();
}
