// Keeps the file `input` open, and appends a part of it to a large file in each round.
#include "pace.h"

int main(int argc, char** argv) {
  static char part[2 << 20];
  MPI_Init(&argc, &argv);
  FILE* input = fopen("input", "r");
  for (int round = 0; goes_on(round, 0); ++round) {
    if (access("broken", F_OK) == 0) return puts("broken");
    rewind(input);
    const size_t size = fread(part, 1, sizeof part, input);
    FILE* output = fopen("output", "a");
    fwrite(part, 1, round == 0 ? sizeof part : size % 1000, output);
    fclose(output);
  }
  MPI_Finalize();
}
