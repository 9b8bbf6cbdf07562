// random ROUNDS SEED: all ranks draw the same calls, and fold what they receive into their data.
#include <stdlib.h>

#include "pace.h"

enum { CELLS = 4096, CALLS_IN_A_ROUND = 3 };
static unsigned data[CELLS], got[CELLS];

static int draw(int limit) { return rand() % limit; }

static MPI_Datatype draw_type(void) {
  MPI_Datatype type = MPI_DATATYPE_NULL;
  const int length = 1 + draw(3);
  MPI_Type_vector(1 + draw(4), length, length + draw(3), MPI_UNSIGNED, &type);
  MPI_Type_commit(&type);
  return type;
}

// Each rank sends to some others, and takes its messages as they come.
static void scatter_letters(MPI_Comm comm, int rank, int size) {
  MPI_Request sends[64];
  int sent = 0, due = 0;
  for (int pair = 0; pair < size * size; ++pair) {
    if (draw(3) != 0) continue;
    due += pair % size == rank;
    if (pair / size == rank)
      MPI_Isend(data + pair, 1, MPI_UNSIGNED, pair % size, pair, comm, &sends[sent++]);
  }
  for (; due > 0; --due) {
    MPI_Status status;
    unsigned value = 0;
    MPI_Recv(&value, 1, MPI_UNSIGNED, MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &status);
    got[status.MPI_TAG] = value + status.MPI_SOURCE;
  }
  while (sent > 0) MPI_Wait(&sends[--sent], MPI_STATUS_IGNORE);
  MPI_Barrier(comm);
}

static void make_a_call(MPI_Comm comm) {
  int rank = 0, size = 0;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  const int other = draw(size), count = draw(20), many = draw(CELLS);
  const MPI_Op operation = (MPI_Op[]){MPI_SUM, MPI_PROD, MPI_BXOR}[draw(3)];
  MPI_Datatype type = draw_type();
  const int call = draw(10);
  if (call == 0) MPI_Bcast(rank == other ? data : got, count, type, other, comm);
  if (call == 1) MPI_Gather(data, count, type, got, count, type, other, comm);
  if (call == 2) MPI_Scatter(data, count, type, got, count, type, other, comm);
  if (call == 3) MPI_Allgather(data, count, type, got, count, type, comm);
  if (call == 4) MPI_Alltoall(data, count, type, got, count, type, comm);
  if (call == 5) MPI_Allreduce(data, got, many, MPI_UNSIGNED, operation, comm);
  if (call == 6) MPI_Reduce(data, got, many, MPI_UNSIGNED, operation, other, comm);
  if (call == 7) MPI_Scan(data, got, many, MPI_UNSIGNED, operation, comm);
  if (call == 8) scatter_letters(comm, rank, size);
  if (call == 9)
    MPI_Sendrecv(data, count, type, (rank + other) % size, 99, got, count, type,
                 (rank + size - other) % size, 99, comm, MPI_STATUS_IGNORE);
  MPI_Type_free(&type);
  for (int i = 0; i < CELLS; ++i) data[i] = (data[i] ^ data[i] >> 15) * 2654435761U + got[i];
}

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  srand(atoi(argv[2]));
  for (int i = 0; i < CELLS; ++i) data[i] = rank * CELLS + i;
  MPI_Comm comms[3] = {MPI_COMM_WORLD};
  MPI_Comm_split(MPI_COMM_WORLD, rank / 3, -rank, &comms[1]);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &comms[2]);
  char name[32];
  snprintf(name, sizeof name, "out.%d", rank);
  FILE* out = fopen(name, "w");
  for (int round = 0; goes_on(round, atoi(argv[1])); ++round) {
    const MPI_Comm comm = comms[draw(3)];
    for (int call = 0; call < CALLS_IN_A_ROUND; ++call) make_a_call(comm);
    unsigned digest = 0;
    for (int i = 0; i < CELLS; ++i) digest = 31 * digest + data[i];
    fprintf(rank == 0 ? stdout : out, "%d %u\n", round, digest);
  }
  MPI_Finalize();
}
