#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
void gate(const char* name);
static int make(const char* name) {
  FILE* file = fopen(name, "w");
  fputs("first", file);
  fclose(file);
  return open(name, O_RDONLY);
}
int main(int argc, char** argv) {
  int rank, table = -1, log = -1;
  char *mapping = NULL, text[2][20] = {0};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    const int file = make("mapped");
    mapping = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    table = make("table");
    log = open("log", O_WRONLY | O_CREAT, 0644);
    write(log, "abc", 3);
    system("sed -i s/first/second/ mapped table; sed -i s/a/XYZW/ log"); /* new files under the old
                                                                            names */
  }
  gate("work");
  if (rank == 0) {
    read(table, text[0], 19);
    write(log, "def", 3);
    read(open("log", O_RDONLY), text[1], 19);
    printf("mapping: %s\ndescriptor: %s\nlog: %s\n", mapping, text[0], text[1]);
  }
  MPI_Finalize();
}
