// Prints a digest of the stack that main has yet to use, from where the rest of a buffer comes.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  const volatile unsigned long* const top = __builtin_frame_address(0);
  unsigned long digest = 0;
  for (int word = 32; word < 8000; ++word) digest = digest * 31 + top[-word];
  MPI_Init(&argc, &argv);
  printf("%lx\n", digest);
  MPI_Finalize();
}
