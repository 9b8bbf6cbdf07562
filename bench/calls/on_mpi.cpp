// The same calls as in on_polder.cpp. MPI's sums are not exact.
#include <mpi.h>

#include <numeric>
#include <vector>

#include "timing.hpp"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int next = (rank + 1) % ranks;
  double* cells = nullptr;
  MPI_Win window{};
  MPI_Win_allocate(calls::kLarge * sizeof(double), sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD,
                   &cells, &window);
  MPI_Win_fence(0, window);

  for (const int doubles : {1, calls::kSmall, calls::kLarge}) {
    std::vector<double> values(doubles);
    std::vector<double> results(doubles);
    for (int at = 0; at < doubles; ++at) values[at] = calls::value(rank, at);
    const auto time = [&](const char* name, auto call) {
      calls::time(rank, argc > 1 ? argv[1] : "", name, doubles, [&](int count) {
        while (count-- > 0) call();
      });
    };
    const auto reduce = [&](const double* own, int count, MPI_Op operation) {
      MPI_Allreduce(own, results.data(), count, MPI_DOUBLE, operation, MPI_COMM_WORLD);
    };
    time("send", [&] {
      MPI_Sendrecv(values.data(), doubles, MPI_DOUBLE, next, 0, results.data(), doubles, MPI_DOUBLE,
                   MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    });
    time("put", [&] {
      MPI_Put(values.data(), doubles, MPI_DOUBLE, next, 0, doubles, MPI_DOUBLE, window);
      MPI_Win_fence(0, window);
    });
    time("sum", [&] {
      const double own = std::accumulate(values.begin(), values.end(), 0.0);
      reduce(&own, 1, MPI_SUM);
    });
    time("sum_each", [&] { reduce(values.data(), doubles, MPI_SUM); });
    time("max_each", [&] { reduce(values.data(), doubles, MPI_MAX); });
  }
  MPI_Win_free(&window);
  MPI_Finalize();
}
