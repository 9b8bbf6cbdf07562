// corners CASE: rarely used calls and orders of calls, on three ranks.
#include <complex>

#include "habits.hpp"

namespace {

void send(int value, int to, int tag) { MPI_Send(&value, 1, MPI_INT, to, tag, MPI_COMM_WORLD); }

int receive(int from, int tag) {
  int value = 0;
  MPI_Recv(&value, 1, MPI_INT, from, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return value;
}

void talk_in_turn() {
  if (rank == 0) send(0, 1, 0);
  receive((rank + 2) % 3, 0);
  if (rank != 0) send(0, (rank + 1) % 3, 0);
}

void wildcards() {
  for (int step = 1; step <= 6; ++step, meet(), meet()) {
    talk_in_turn();
    if (rank != 0) send(step, 0, 1);
  }
  for (int count = 0; count < 12 && rank == 0; ++count) say(receive(MPI_ANY_SOURCE, 1));
}

void cancels() {
  for (int step = 0; step < 40; ++step) {
    talk_in_turn();
    meet();
    if (rank == 1) {
      send(0, 2, 2);
      if (std::getenv("SLOW") != nullptr) usleep(3000);
      send(0, 0, 1);
    }
    if (rank == 2) send(0, 0, 2), receive(1, 2);
    if (rank != 0) continue;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    int hint = 0, is_cancelled = 0;
    MPI_Irecv(&hint, 1, MPI_INT, 1, 1, MPI_COMM_WORLD, &request);
    receive(2, 2);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &is_cancelled);
    if (is_cancelled != 0) receive(1, 1);
    say(is_cancelled);
  }
}

void sends_and_sleeps() {
  if (rank == 1) put("result", std::to_string(receive(0, 0)));
  if (rank != 0) return;
  send(7, 1, 0);
  for (int tries = 0; tries < 50 && get("result") != "7"; ++tries) usleep(300000);
  say(get("result"));
}

void polls_beside_a_send() {
  if (rank == 1) send(receive(0, 0), 0, 0);
  if (rank != 0) return;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  int answer = 0, count = 0, places[2];
  MPI_Irecv(&answer, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[0]);
  send(7, 1, 0);
  for (const double start = MPI_Wtime();
       requests[0] != MPI_REQUEST_NULL && MPI_Wtime() < start + 15;) {
    MPI_Isend(nullptr, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &requests[1]);
    MPI_Testsome(2, requests, &count, places, statuses);
  }
  say(answer);
}

void counts_and_statuses() {
  int size = 0, got = 0;
  MPI_Status status;
  status.MPI_ERROR = 77;
  MPI_Pack_size(600'000'000, MPI_DOUBLE, MPI_COMM_WORLD, &size);
  MPI_Sendrecv(&size, 1, MPI_INT, 0, 0, &got, 1, MPI_INT, 0, 0, MPI_COMM_SELF, &status);
  if (rank == 0) say(size == MPI_UNDEFINED), say(status.MPI_ERROR);
}

void absolute_addresses() {
  static long mass = 3, cells = 2;
  static MPI_Aint places[2];
  MPI_Get_address(&mass, &places[0]);
  MPI_Get_address(&cells, &places[1]);
  const int ones[] = {1, 1};
  MPI_Datatype types[] = {MPI_LONG, MPI_LONG}, both = MPI_DATATYPE_NULL;
  MPI_Type_create_struct(2, ones, places, types, &both);
  MPI_Type_commit(&both);
  MPI_Op operation = MPI_OP_NULL;
  const auto add = [](void* in, void* sum, int*, MPI_Datatype*) {
    for (const MPI_Aint place : places) {
      *reinterpret_cast<long*>(reinterpret_cast<MPI_Aint>(sum) + place) +=
          *reinterpret_cast<long*>(reinterpret_cast<MPI_Aint>(in) + place);
    }
  };
  MPI_Op_create(add, 1, &operation);
  MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 1, both, operation, MPI_COMM_WORLD);
  if (rank == 0) say(mass), say(cells);
}

void rare_types() {
#ifdef MPI_SHORT_INT
  struct {
    short value;
    int index;
  } small[2] = {{static_cast<short>(rank), rank}, {static_cast<short>(-rank), rank + 5}};
  struct {
    long double value;
    int index;
  } large[2] = {{1.0L * rank, rank}, {-1.0L * rank, rank + 5}};
  std::complex<long double> sum(rank, 2);
  MPI_Allreduce(MPI_IN_PLACE, small, 2, MPI_SHORT_INT, MPI_MAXLOC, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, large, 2, MPI_LONG_DOUBLE_INT, MPI_MINLOC, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_C_LONG_DOUBLE_COMPLEX, MPI_SUM, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_CXX_LONG_DOUBLE_COMPLEX, MPI_SUM, MPI_COMM_WORLD);
  if (rank != 0) return;
  for (const int index : {small[0].index, small[1].index, large[0].index, large[1].index})
    say(index);
  say(static_cast<long>(sum.imag()));
#endif
}

// In the shape 3x1, so each rank is a pod.
void slow_pods() {
  for (int step = 0; step < 400; ++step) {
    usleep(50000);
    send(0, rank, 0), receive(rank, 0);
    if (rank == 0) std::fprintf(stderr, "step %d.\n", step);
  }
}

// In the shape 2x3.
void hint_between_pods() {
  MPI_Comm pod = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 3, 0, &pod);
  for (int step = 0; step < 300; ++step) {
    if (rank == 0 && step == 200) send(0, 3, 1);
    int has_come = 0;
    if (rank == 3) MPI_Iprobe(0, 1, MPI_COMM_WORLD, &has_come, MPI_STATUS_IGNORE);
    if (has_come != 0) receive(0, 1), std::printf("%d\n", step);
    if (step < 120 && std::getenv("DAWDLES") != nullptr) usleep(40000);
    MPI_Barrier(pod);
  }
}

// In the shape 2x3 or 6.
void crashes_beside_a_printer() {
  MPI_Comm pod = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 3, 0, &pod);
  for (int step = 1; step <= 40; ++step) {
    if (rank == 0) say("line " + std::to_string(step));
    MPI_Barrier(pod);
  }
  if (rank == 1) __builtin_trap();
  meet();
}

}  // namespace

int main(int count, char** words) {
  return run_case(
      count, words,
      {CASE(wildcards), CASE(cancels), CASE(sends_and_sleeps), CASE(polls_beside_a_send),
       CASE(counts_and_statuses), CASE(absolute_addresses), CASE(rare_types), CASE(slow_pods),
       CASE(hint_between_pods), CASE(crashes_beside_a_printer)});
}
