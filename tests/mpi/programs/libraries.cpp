// libraries ROUNDS: prints what it gets from the hidden state of the C, C++, Fortran and OpenMP
// libraries, and from its standard input.
#include <cfenv>
#include <csetjmp>
#include <cstring>
#include <future>
#include <iostream>
#include <map>
#include <random>

#include "pace.h"

extern "C" int omp_get_thread_num();
extern "C" double fortran_round(int rank, int round);

namespace {

thread_local long own_total = 0;
std::jmp_buf way_out;

long work_in_threads(int round) {
  long total = 0;
#pragma omp parallel num_threads(3) reduction(+ : total)
  total += own_total += round * (omp_get_thread_num() + 1);
  return total + std::async(std::launch::async, [=] { return round; }).get();
}

// All ranks get what rank 0 has read from its clock, so a replay must read the same.
bool agree_on_time() {
  static double own = 0;
  static double told = 0;
  static double last = 0;
  double now = MPI_Wtime();
  const bool goes_forward = now >= last;
  own += last = now;
  MPI_Bcast(&now, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  told += now;
  MPI_Bcast(&(now = own), 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  return goes_forward && now == told;
}

void go_round(int rank, int rounds) {
  std::mt19937 twister(rank);
  std::map<int, std::vector<int>> heap;
  std::string words;
  for (int word = 0; word < 20000; ++word) words.append(std::to_string(word * word)).push_back(' ');
  std::strtok(words.data(), " ");
  for (int round = 0; goes_on(round, rounds) != 0; ++round) {
    heap[round].resize(twister() % 100000 + 1, round);
    heap.erase(round - 5);
    int input = -1;
    if (rank == 0) std::cin >> input;
    if (!agree_on_time()) MPI_Abort(MPI_COMM_WORLD, 1);
    long mix = std::rand() + twister() + input + heap.begin()->second.back();
    mix += std::atol(std::strtok(nullptr, " ")) + work_in_threads(round);
    mix += std::lrint(1e6 * fortran_round(rank, round));  // as the rounding mode says
    MPI_Allreduce(MPI_IN_PLACE, &mix, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) std::cout << input << '\n' << mix << ' ';
  }
  throw std::runtime_error("caught");
}

}  // namespace

int main(int argc, char** argv) {
  static int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::fesetround(FE_UPWARD);
  std::atexit([] { std::cout << (rank == 0 ? "at exit\n" : ""); });
  if (setjmp(way_out) != 0) return MPI_Finalize();
  try {
    go_round(rank, std::atoi(argv[1]));
  } catch (const std::exception& error) {
    if (rank == 0) std::cout << error.what() << '\n';
  }
  std::longjmp(way_out, 1);
}
