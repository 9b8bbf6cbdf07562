/* A step every 0.3 s. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int gate_is_open(const char* name);
int main(int argc, char** argv) {
  int rank;
  struct timespec next;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; !gate_is_open("end"); ++step) {
    clock_gettime(CLOCK_REALTIME, &next);
    if ((next.tv_nsec += 300000000) >= 1000000000) next.tv_nsec -= 1000000000, ++next.tv_sec;
    atoi(argv[1]) ? usleep(300000) : clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &next, NULL);
    if (rank != 0) continue;
    FILE* log = fopen("log", "a");
    fprintf(log, "%d\n", step), fclose(log);
    printf("%d\n", step), fflush(stdout);
  }
  MPI_Finalize();
}
