// first_byte FILE: goes round as pace.h says. Each rank reads the file's first byte in each round,
// and ends the job unless that is a 1.
#include <fcntl.h>

#include "pace.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int file = open(argv[1], O_RDONLY);
  for (int round = 0; goes_on(round, 0); ++round) {
    char first = 0;
    if (pread(file, &first, 1, 0) != 1 || first != '1') MPI_Abort(MPI_COMM_WORLD, 3);
  }
  MPI_Finalize();
}
