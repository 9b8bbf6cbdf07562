// misuse WHAT: rank 1 does something that ends the job.
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/platform/x86.h>
#include <sys/socket.h>
#include <unistd.h>

static const char* what;

static int is(const char* name) { return strcmp(what, name) == 0; }

static void* spin(void* flag) {
  for (*(volatile int*)flag = 1; *(volatile int*)flag;) continue;
  return NULL;
}

static void misbehave(void) {
  static int cells[4];
  if (is("socket")) socket(AF_INET, SOCK_DGRAM, 0);
  if (is("fork")) cells[0] = fork();
  if (is("alarm")) alarm(100);
  if (is("device")) open("/dev/full", O_WRONLY);
  if (is("mapping"))
    cells[0] = !mmap(NULL, 1, PROT_WRITE, MAP_SHARED, open("map", O_RDWR | O_CREAT, 0600), 0);
  if (is("thread")) pthread_create(&(pthread_t){0}, NULL, spin, cells);
  while (is("thread") && *(volatile int*)cells == 0) usleep(1000);
  if (is("deadlock")) MPI_Recv(cells, 1, MPI_INT, 0, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (is("short")) MPI_Recv(cells, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (is("rank")) MPI_Send(cells, 1, MPI_INT, 2, 0, MPI_COMM_WORLD);
  if (is("handle")) MPI_Barrier(MPI_INT);
  if (is("give-up")) MPI_Abort(MPI_COMM_WORLD, 5);
  if (is("exit")) exit(3);
  if (is("abort")) abort();
  if (is("crash")) *(volatile int*)(size_t)cells[0] = 1;
}

int main(int argc, char** argv) {
  int rank = 0;
  what = argv[1];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) printf("AVX-512 %d\n", CPU_FEATURE_ACTIVE(AVX512F));
  if (rank == 0) MPI_Send((int[]){1, 2}, 2, MPI_INT, 1, 0, MPI_COMM_WORLD);
  if (rank == 1) misbehave();
  MPI_Finalize();
  return is("late-exit") ? rank : 0;
}
