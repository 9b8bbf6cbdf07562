// Makes every call of mpi.h, and writes all that the standard defines of the results to out.RANK.
#include <complex.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#define SHOW(...) show(__LINE__, (int[]){__VA_ARGS__}, sizeof((int[]){__VA_ARGS__}) / sizeof(int))
#define SHOW_GOT() show(__LINE__, got, ROOM), memset(got, 0, sizeof got)

enum { ROOM = 256, MOST_RANKS = 40 };
static int rank, ranks, next, previous, own[ROOM], got[ROOM];
static FILE* out;

static void show(int line, const int* values, int count) {
  while (count > 1 && values[count - 1] == 0) --count;
  fprintf(out, "line %d:", line);
  for (int i = 0; i < count; ++i) fprintf(out, " %d", values[i]);
  fprintf(out, "\n");
}

static int count_in(MPI_Status status, MPI_Datatype type) {
  int count = 0;
  MPI_Get_count(&status, type, &count);
  return count == MPI_UNDEFINED ? -1 : count;
}

static void environment(void) {
  char text[MPI_MAX_LIBRARY_VERSION_STRING + MPI_MAX_ERROR_STRING];
  int number = 0, other = 0, *highest_tag = NULL;
  MPI_Query_thread(&number);
  MPI_Is_thread_main(&other);
  SHOW(number >= MPI_THREAD_SINGLE, other);
  MPI_Get_version(&number, &other);
  SHOW(number >= 3);
  MPI_Get_library_version(text, &number);
  SHOW(number == (int)strlen(text));
  MPI_Get_processor_name(text, &number);
  SHOW(number == (int)strlen(text));
  MPI_Error_string(MPI_ERR_TAG, text, &number);
  MPI_Error_class(MPI_ERR_TAG, &other);
  SHOW(number == (int)strlen(text), other == MPI_ERR_TAG);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_ARE_FATAL);
  MPI_Comm_get_attr(WORLD, MPI_TAG_UB, &highest_tag, &number);
  SHOW(number, *highest_tag >= 32767);
  const double before = MPI_Wtime();
  SHOW(MPI_Wtime() >= before, MPI_Wtick() > 0);
  int* memory = NULL;
  MPI_Alloc_mem(sizeof own, MPI_INFO_NULL, &memory);
  SHOW(((int*)memcpy(memory, own, sizeof own))[ROOM - 1]);
  MPI_Free_mem(memory);
}

static void sends(void) {
  static char buffer[4096];
  MPI_Request requests[12];
  MPI_Status statuses[12];
  MPI_Buffer_attach(buffer, sizeof buffer);
  for (int i = 0; i < 8; ++i)
    MPI_Irecv(got + 8 * i, 8, MPI_INT, previous, MPI_ANY_TAG, WORLD, requests + i);
  MPI_Barrier(WORLD);
  MPI_Send(own, 1, MPI_INT, next, 8, WORLD);
  MPI_Ssend(own, 2, MPI_INT, next, 7, WORLD);
  MPI_Bsend(own, 3, MPI_INT, next, 6, WORLD);
  MPI_Rsend(own, 4, MPI_INT, next, 5, WORLD);
  MPI_Isend(own, 5, MPI_INT, next, 4, WORLD, requests + 8);
  MPI_Issend(own, 6, MPI_INT, next, 3, WORLD, requests + 9);
  MPI_Ibsend(own, 7, MPI_INT, next, 2, WORLD, requests + 10);
  MPI_Irsend(own, 0, MPI_INT, next, 1, WORLD, requests + 11);
  MPI_Waitall(12, requests, statuses);
  for (int i = 0; i < 8; ++i)
    SHOW(statuses[i].MPI_SOURCE, statuses[i].MPI_TAG, count_in(statuses[i], MPI_2INT),
         requests[i] == MPI_REQUEST_NULL);
  SHOW_GOT();
  void* detached = NULL;
  MPI_Buffer_detach(&detached, got);
  SHOW(detached == buffer);
}

static void receives(void) {
  MPI_Status status;
  MPI_Request requests[2];
  MPI_Sendrecv(own, 3, MPI_INT, next, 1, got, 9, MPI_INT, MPI_ANY_SOURCE, 1, WORLD, &status);
  SHOW(status.MPI_SOURCE, count_in(status, MPI_INT));
  MPI_Sendrecv_replace(got, 2, MPI_INT, next, 2, previous, 2, WORLD, MPI_STATUS_IGNORE);
  SHOW_GOT();
  MPI_Sendrecv(own, 3, MPI_INT, MPI_PROC_NULL, 1, got, 9, MPI_INT, MPI_PROC_NULL, 1, WORLD,
               &status);
  SHOW(status.MPI_SOURCE == MPI_PROC_NULL, status.MPI_TAG == MPI_ANY_TAG,
       count_in(status, MPI_INT));

  MPI_Isend(own, 4, MPI_INT, next, 3, WORLD, requests);
  MPI_Issend(own + 9, 5, MPI_INT, next, 4, WORLD, requests + 1);
  MPI_Probe(previous, 4, WORLD, &status);
  int flag = 0;
  MPI_Test(requests + 1, &flag, MPI_STATUS_IGNORE);
  SHOW(count_in(status, MPI_INT), flag);
  MPI_Barrier(WORLD);
  MPI_Recv(got, 5, MPI_INT, previous, 4, WORLD, &status);
  while (!flag) MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &flag, &status);
  MPI_Recv(got + 5, 4, MPI_INT, status.MPI_SOURCE, status.MPI_TAG, WORLD, &status);
  SHOW_GOT();
  MPI_Request_free(requests);
  MPI_Wait(requests + 1, &status);

  MPI_Irecv(got, 1, MPI_INT, previous, 99, WORLD, requests);
  MPI_Cancel(requests);
  MPI_Wait(requests, &status);
  MPI_Test_cancelled(&status, &flag);
  SHOW(flag);
  MPI_Barrier(WORLD);
}

static void completions(void) {
  MPI_Request all[3] = {MPI_REQUEST_NULL};
  MPI_Status statuses[3];
  MPI_Recv_init(got, 2, MPI_INT, previous, 5, WORLD, all + 1);
  MPI_Send_init(own, 2, MPI_INT, next, 5, WORLD, all + 2);
  for (int way = 0; way < 10; ++way) {
    int flag = 0, count = 0, index[2] = {0};
    const int is_started = way < 5;
    if (way == 0) MPI_Startall(2, all + 1);
    if (way > 0 && is_started) MPI_Start(all + 1), MPI_Start(all + 2);
    if (way % 5 == 0) MPI_Waitany(2, all, index, statuses);
    if (way % 5 == 1) MPI_Waitsome(2, all, &count, index, statuses);
    while (way % 5 == 2 && !flag) MPI_Testany(2, all, index, &flag, statuses);
    while (way % 5 == 3 && count == 0) MPI_Testsome(2, all, &count, index, statuses);
    while (way % 5 == 4 && !flag) MPI_Testall(2, all + 1, &flag, statuses);
    MPI_Wait(all + 2, MPI_STATUS_IGNORE);
    SHOW(count == MPI_UNDEFINED ? -1 : count, index[0] == MPI_UNDEFINED ? -1 : index[0]);
    if (is_started) SHOW(statuses[0].MPI_SOURCE);
    SHOW_GOT();
  }
  MPI_Request_free(all + 1);
  MPI_Request_free(all + 2);
}

static void collectives(void) {
  int counts[MOST_RANKS], starts[MOST_RANKS], pairs[MOST_RANKS], offsets[MOST_RANKS];
  MPI_Datatype types[MOST_RANKS];
  const int root = ranks / 2;
  for (int r = 0; r < ranks; ++r) {
    counts[r] = r % 3, starts[r] = 3 * (ranks - r), pairs[r] = (r + rank) % 3;
    offsets[r] = starts[r] * (int)sizeof(int), types[r] = MPI_INT;
  }
  MPI_Bcast(rank == root ? own : got, 7, MPI_INT, root, WORLD);
  SHOW_GOT();
  MPI_Gather(own, 2, MPI_INT, got, 1, MPI_2INT, root, WORLD);
  SHOW_GOT();
  MPI_Gather(rank == root ? MPI_IN_PLACE : own, 2, MPI_INT, got, 2, MPI_INT, root, WORLD);
  SHOW_GOT();
  MPI_Gatherv(own, rank % 3, MPI_INT, got, counts, starts, MPI_INT, root, WORLD);
  SHOW_GOT();
  MPI_Scatter(own, 2, MPI_INT, got, 2, MPI_INT, root, WORLD);
  SHOW_GOT();
  MPI_Scatter(own, 2, MPI_INT, rank == root ? MPI_IN_PLACE : got, 2, MPI_INT, root, WORLD);
  SHOW_GOT();
  MPI_Scatterv(own, counts, starts, MPI_INT, got, rank % 3, MPI_INT, root, WORLD);
  SHOW_GOT();
  for (int in_place = 0; in_place < 2; ++in_place) {
    const void* from = in_place ? MPI_IN_PLACE : own + 1;
    MPI_Allgather(from, 3, MPI_INT, memcpy(got, own, sizeof own), 3, MPI_INT, WORLD);
    SHOW_GOT();
    MPI_Allgatherv(from, rank % 3, MPI_INT, memcpy(got, own, sizeof own), counts, starts, MPI_INT,
                   WORLD);
    SHOW_GOT();
    MPI_Alltoall(from, 2, MPI_INT, memcpy(got, own, sizeof own), 2, MPI_INT, WORLD);
    SHOW_GOT();
    MPI_Alltoallv(from, pairs, starts, MPI_INT, memcpy(got, own, sizeof own), pairs, starts,
                  MPI_INT, WORLD);
    SHOW_GOT();
  }
  MPI_Alltoallw(own, pairs, offsets, types, got, pairs, offsets, types, WORLD);
  SHOW_GOT();
}

// Each element is a function a x + b, with a gap between a and b. This does not commute.
static void compose(void* in, void* inout, int* count, MPI_Datatype* type) {
  (void)type;
  for (int *f = in, *g = inout, left = *count; left > 0; f += 3, g += 3, --left) {
    g[2] = (g[0] % 1009 * f[2] + g[2]) % 1009;
    g[0] = g[0] % 1009 * f[0] % 1009;
  }
}

static void reductions(void) {
  const MPI_Op all[] = {MPI_MAX, MPI_MIN,  MPI_SUM,  MPI_PROD, MPI_LAND,
                        MPI_LOR, MPI_LXOR, MPI_BAND, MPI_BOR,  MPI_BXOR};
  const int small[] = {rank % 2, rank % 3 + 1, 1 - rank % 5};
  for (int i = 0; i < 10; ++i) MPI_Allreduce(small, got + 3 * i, 3, MPI_INT, all[i], WORLD);
  SHOW_GOT();
  int counts[MOST_RANKS];
  for (int r = 0; r < ranks; ++r) counts[r] = r % 3;
  MPI_Reduce_scatter(own, got, counts, MPI_INT, MPI_SUM, WORLD);
  SHOW_GOT();
  MPI_Reduce_scatter_block(own, got, 2, MPI_INT, MPI_MAX, WORLD);
  SHOW_GOT();

  MPI_Op composition = MPI_OP_NULL;
  MPI_Datatype function = MPI_DATATYPE_NULL;
  MPI_Op_create(compose, 0, &composition);
  MPI_Type_vector(2, 1, 2, MPI_INT, &function);
  MPI_Type_commit(&function);
  MPI_Allreduce(own, got, 3, function, composition, WORLD);
  SHOW_GOT();
  MPI_Reduce(own, got, 3, function, composition, ranks - 1, WORLD);
  SHOW_GOT();
  MPI_Scan(own, got, 3, function, composition, WORLD);
  SHOW_GOT();
  MPI_Exscan(own, got, 3, function, composition, WORLD);
  SHOW_GOT();
  MPI_Reduce_local(own + 9, memcpy(got, own, 36), 3, function, composition);
  SHOW_GOT();
  MPI_Op_free(&composition);

  struct {
    double value;
    int index;
  } located[2] = {{rank % 3, rank}, {-rank % 4, rank}}, found[2];
  MPI_Allreduce(located, found, 2, MPI_DOUBLE_INT, MPI_MAXLOC, WORLD);
  MPI_Allreduce(MPI_IN_PLACE, located, 2, MPI_DOUBLE_INT, MPI_MINLOC, WORLD);
  SHOW(found[0].index, found[1].index, located[0].index, located[1].index);
  double complex wave = 1.0 / (rank + 3) + I / (rank + 7);
  MPI_Allreduce(MPI_IN_PLACE, &wave, 1, MPI_C_DOUBLE_COMPLEX, MPI_SUM, WORLD);
  fprintf(out, "%a %a\n", creal(wave), cimag(wave));

  enum { MANY = 20000 };  // which take a narrower tree
  static long many[MANY];
  for (int i = 0; i < MANY; ++i) many[i] = (long)i * rank;
  MPI_Reduce(rank == 1 % ranks ? MPI_IN_PLACE : many, rank == 1 % ranks ? many : NULL, 200,
             MPI_LONG, MPI_SUM, 1 % ranks, WORLD);
  MPI_Allreduce(MPI_IN_PLACE, many, MANY, MPI_LONG, MPI_SUM, WORLD);
  many[5] = rank;
  MPI_Bcast(many, MANY, MPI_LONG, ranks - 1, WORLD);
  SHOW(many[1], many[5], many[MANY - 1]);
}

static void show_type(MPI_Datatype type) {
  MPI_Aint lower = 0, extent = 0;
  int size = 0, position = 0, packed[ROOM];
  MPI_Type_commit(&type);
  MPI_Type_size(type, &size);
  MPI_Type_get_extent(type, &lower, &extent);
  SHOW(size, lower, extent);
  MPI_Sendrecv(own + 20, 2, type, next, 0, got, sizeof got, MPI_PACKED, previous, 0, WORLD,
               MPI_STATUS_IGNORE);
  SHOW_GOT();
  MPI_Pack(own + 20, 2, type, packed, sizeof packed, &position, WORLD);
  MPI_Pack_size(2, type, WORLD, &size);
  SHOW(position, size);
  MPI_Unpack(packed, position, &(int){0}, got + 30, 2, type, WORLD);
  SHOW_GOT();
  MPI_Type_free(&type);
  SHOW(type == MPI_DATATYPE_NULL);
}

static void datatypes(void) {
  MPI_Datatype type = MPI_DATATYPE_NULL, inner = MPI_DATATYPE_NULL;
  const int lengths[] = {2, 0, 3}, starts[] = {7, 50, -2}, sizes[] = {4, 5, 3};
  const MPI_Aint offsets[] = {8, 100, 28};
  MPI_Type_contiguous(3, MPI_DOUBLE_INT, &type);
  show_type(type);
  MPI_Type_vector(3, 2, -5, MPI_INT, &type);
  show_type(type);
  MPI_Type_create_hvector(3, 2, 20, MPI_INT, &type);
  show_type(type);
  MPI_Type_indexed(3, lengths, starts, MPI_INT, &type);
  show_type(type);
  MPI_Type_create_hindexed(3, lengths, offsets, MPI_INT, &type);
  show_type(type);
  MPI_Type_create_indexed_block(3, 2, starts, MPI_INT, &type);
  show_type(type);
  MPI_Type_create_struct(3, lengths, offsets, (MPI_Datatype[]){MPI_DOUBLE, MPI_INT, MPI_SHORT},
                         &type);
  show_type(type);
  MPI_Type_create_subarray(3, sizes, (int[]){2, 3, 2}, (int[]){1, 2, 0}, MPI_ORDER_C, MPI_INT,
                           &type);
  show_type(type);
  MPI_Type_create_subarray(2, sizes, (int[]){2, 3}, (int[]){1, 2}, MPI_ORDER_FORTRAN, MPI_INT,
                           &inner);
  MPI_Type_dup(inner, &type);
  show_type(type);
  MPI_Type_create_resized(inner, -4, 8, &inner);
  MPI_Type_vector(2, 1, 20, inner, &type);
  show_type(type);
  show_type(inner);

  MPI_Aint address = 0;
  MPI_Get_address(got + 5, &address);
  MPI_Type_create_hindexed(1, lengths, &address, MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_Sendrecv(own, 2, MPI_INT, 0, 0, MPI_BOTTOM, 1, type, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  SHOW_GOT();
}

static void show_communicator(MPI_Comm comm) {
  int place = -1, size = 0, likeness = 0, topology = 0;
  if (comm == MPI_COMM_NULL) return SHOW(place);
  MPI_Comm_rank(comm, &place);
  MPI_Comm_size(comm, &size);
  MPI_Comm_compare(comm, WORLD, &likeness);
  MPI_Topo_test(comm, &topology);
  SHOW(place, size, likeness == MPI_CONGRUENT, likeness == MPI_SIMILAR, topology == MPI_CART);
  MPI_Allgather(&rank, 1, MPI_INT, got, 1, MPI_INT, comm);
  SHOW_GOT();
  MPI_Comm_free(&comm);
}

static void communicators(void) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Request requests[2];
  MPI_Comm_dup(WORLD, &comm);
  MPI_Isend(own, 1, MPI_INT, next, 0, comm, requests);
  MPI_Sendrecv(own + 1, 1, MPI_INT, next, 0, got, 1, MPI_INT, previous, 0, WORLD,
               MPI_STATUS_IGNORE);
  MPI_Irecv(got + 1, 1, MPI_INT, previous, 0, comm, requests + 1);
  MPI_Waitall(2, requests, (MPI_Status[2]){{0}});
  SHOW_GOT();
  show_communicator(comm);
  MPI_Comm_split(WORLD, 4, -rank, &comm);
  show_communicator(comm);
  MPI_Comm_split(WORLD, rank == 2 ? MPI_UNDEFINED : rank % 2, 0, &comm);
  show_communicator(comm);
  MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &comm);
  MPI_Barrier(comm);

  MPI_Group all = MPI_GROUP_NULL, last = MPI_GROUP_NULL, rest = MPI_GROUP_NULL;
  MPI_Comm_group(WORLD, &all);
  MPI_Group_incl(all, 1, &(int){ranks - 1}, &last);
  MPI_Group_excl(all, 1, &(int){0}, &rest);
  MPI_Group_size(rest, got);
  MPI_Group_rank(all, got + 1);
  MPI_Group_translate_ranks(last, 1, &(int){0}, all, got + 2);
  SHOW_GOT();
  MPI_Comm_create(WORLD, rest, &comm);
  show_communicator(comm);
  MPI_Group made[3];
  MPI_Group_union(last, all, made);
  MPI_Group_intersection(made[0], rest, made + 1);
  MPI_Group_difference(all, last, made + 2);
  for (int i = 0; i < 3; ++i) {
    MPI_Comm_create_group(WORLD, made[i], i, &comm);
    show_communicator(comm);
  }
  MPI_Group_free(&last);
}

static void cartesian(void) {
  for (int nodes = 1; nodes <= 64; ++nodes) MPI_Dims_create(nodes, 2 + nodes % 2, got + 3 * nodes);
  got[1] = 3;
  MPI_Dims_create(216, 3, got);
  SHOW_GOT();
  int dims[2] = {0}, source = 0, target = 0;
  MPI_Comm grid = MPI_COMM_NULL, row = MPI_COMM_NULL;
  MPI_Dims_create(ranks - (ranks > 1), 2, dims);
  MPI_Cart_create(WORLD, 2, dims, (int[]){1, 0}, 0, &grid);
  if (grid == MPI_COMM_NULL) return;
  MPI_Cartdim_get(grid, got);
  MPI_Cart_get(grid, 2, got + 1, got + 3, got + 5);
  MPI_Cart_coords(grid, ranks / 2, 2, got + 7);
  MPI_Cart_rank(grid, (int[]){-1, 0}, got + 9);
  SHOW_GOT();
  for (int direction = 0; direction < 2; ++direction) {
    MPI_Cart_shift(grid, direction, 1, &source, &target);
    SHOW(source == MPI_PROC_NULL ? -1 : source, target == MPI_PROC_NULL ? -1 : target);
  }
  MPI_Cart_sub(grid, (int[]){1, 0}, &row);
  show_communicator(row);
  show_communicator(grid);
}

int main(int argc, char** argv) {
  int before = 0, after = 0;
  MPI_Initialized(&before);
  if (argc > 1) MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &after);
  if (argc == 1) MPI_Init(&argc, &argv);
  MPI_Initialized(&after);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &ranks);
  next = (rank + 1) % ranks, previous = (rank + ranks - 1) % ranks;
  for (int i = 0; i < ROOM; ++i) own[i] = 1000 * rank + i + 2;
  char name[32];
  snprintf(name, sizeof name, "out.%d", rank);
  out = fopen(name, "w");
  SHOW(before, after);
  environment();
  sends();
  receives();
  completions();
  collectives();
  reductions();
  datatypes();
  communicators();
  cartesian();
  MPI_Finalized(&before);
  MPI_Finalize();
  MPI_Finalized(&after);
  SHOW(before, after);
}
