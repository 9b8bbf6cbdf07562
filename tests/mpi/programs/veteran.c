// The program of job-of-0.4.0.tar.xz. It keeps files of every kind open while it goes round.
#include <fcntl.h>
#include <sys/stat.h>

#include "pace.h"

int main(int argc, char** argv) {
  int rank = 0;
  char own[16], draft[16], text[8] = "";
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  snprintf(own, sizeof own, "restart%d", rank);
  snprintf(draft, sizeof draft, "draft%d", rank);
  const int input = open("input", O_RDONLY);
  const int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
  const int table = open("table", O_RDWR | O_CREAT, 0644);
  const int scratch = open(draft, O_RDWR | O_CREAT | O_EXCL, 0600);
  unlink(draft);
  for (int round = 0; goes_on(round, atoi(argv[1])); ++round) {
    dprintf(log, "%d\n", round);
    if (read(input, text, 1) != 1 || write(scratch, text, 1) != 1) abort();
    if (pwrite(table, text, 1, 2 * round + rank) != 1) abort();
    if (pread(scratch, text + 1, 1, round / 2) != 1) abort();
    const int old = open(own, O_RDONLY), next = creat(draft, 0644);
    dprintf(next, "%s %d\n", text, round);
    if (rename(draft, own) != 0 || (old >= 0 && read(old, text + 2, 5) < 0)) abort();
    dprintf(next, "%s\n", text);
    close(old);
    close(next);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
