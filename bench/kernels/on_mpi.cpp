// The same four kernels as an MPI programmer would write them.
#include <ranges>

#include "kernels/kernels.hpp"
#include "mpi/world.hpp"

namespace bench {
namespace {

struct Run {
  Task task;
  int rank = 0;
  int ranks = 1;

  void timed_steps(const auto& body) const {
    task.time(rank, std::views::iota(Index{0}, task.steps), body);
  }
};

// Each returns this rank's part of the digest.
std::uint64_t stencil(const Run& run) {
  const Index side = run.task.size;
  const Index rows = side / run.ranks;
  const Index stride = side + 8;
  std::vector<double> now((rows + 2) * stride + 8);
  std::vector<double> next(now.size());
  const auto row = [&](std::vector<double>& cells, Index y) {
    return &cells[(y + 1) * stride + 8];
  };
  const auto cells_of = [&](Index y) { return std::span(row(now, y), side); };
  for (Index y = 0; y < rows; ++y) fill_with_noise(cells_of(y), (run.rank * rows + y) * side);
  const int up = run.rank == 0 ? MPI_PROC_NULL : run.rank - 1;
  const int down = run.rank + 1 == run.ranks ? MPI_PROC_NULL : run.rank + 1;
  const auto smooth = [&](Index y) {
    smooth_row(row(now, y - 1), row(now, y), row(now, y + 1), row(next, y), side);
  };
  const auto count = static_cast<int>(side);
  run.timed_steps([&](Index) {
    std::array<MPI_Request, 4> requests{};
    MPI_Irecv(row(now, -1), count, MPI_DOUBLE, up, 0, MPI_COMM_WORLD, requests.data());
    MPI_Irecv(row(now, rows), count, MPI_DOUBLE, down, 0, MPI_COMM_WORLD, &requests[1]);
    MPI_Isend(row(now, 0), count, MPI_DOUBLE, up, 0, MPI_COMM_WORLD, &requests[2]);
    MPI_Isend(row(now, rows - 1), count, MPI_DOUBLE, down, 0, MPI_COMM_WORLD, &requests[3]);
    for (Index y = 1; y + 1 < rows; ++y) smooth(y);
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    smooth(0);
    smooth(rows - 1);
    now.swap(next);
  });
  std::uint64_t sum = 0;
  for (Index y = 0; y < rows; ++y) sum += digest(cells_of(y), (run.rank * rows + y) * side);
  return sum;
}

std::uint64_t transpose(const Run& run) {
  const Index side = run.task.size;
  const Index rows = side / run.ranks;
  std::vector<double> a(rows * side);
  std::vector<double> b(a.size());
  std::vector<double> packed(a.size());
  std::vector<double> columns(a.size());
  fill_with_noise(a, run.rank * std::ssize(a));
  const auto count = static_cast<int>(rows * rows);
  run.timed_steps([&](Index) {
    for (Index peer = 0; peer < run.ranks; ++peer) {
      for (Index y = 0; y < rows; ++y) {
        std::copy_n(&a[y * side + peer * rows], rows, &packed[(peer * rows + y) * rows]);
      }
    }
    MPI_Alltoall(packed.data(), count, MPI_DOUBLE, columns.data(), count, MPI_DOUBLE,
                 MPI_COMM_WORLD);
    add_transposed(columns.data(), side, rows, b.data(), side);
    for (double& cell : a) cell += 1;
  });
  return digest(b, run.rank * std::ssize(b));
}

std::uint64_t updates(const Run& run) {
  struct Update {
    Index cell;
    double value;
  };
  const Task& task = run.task;
  std::vector<double> table(kTableCellsPerRank);
  std::vector<Update> outgoing(task.size * run.ranks);
  std::vector<Update> incoming(outgoing.size());
  std::vector<int> starts(run.ranks);  // like the counts, in bytes
  std::vector<int> sent(run.ranks);
  std::vector<int> received(run.ranks);
  constexpr int kBytes = sizeof(Update);
  for (int peer = 0; peer < run.ranks; ++peer)
    starts[peer] = peer * static_cast<int>(task.size) * kBytes;
  const Index stream = Index{run.rank} << 40;
  run.timed_steps([&](Index step) {
    std::ranges::fill(sent, 0);
    for (Index i = 0; i < task.size; ++i) {
      const Index cell =
          task.random_index(stream + step * task.size + i, kTableCellsPerRank * run.ranks);
      const Index owner = cell / kTableCellsPerRank;
      outgoing[(starts[owner] + sent[owner]) / kBytes] = {cell % kTableCellsPerRank, 1};
      sent[owner] += kBytes;
    }
    MPI_Alltoall(sent.data(), 1, MPI_INT, received.data(), 1, MPI_INT, MPI_COMM_WORLD);
    MPI_Alltoallv(outgoing.data(), sent.data(), starts.data(), MPI_BYTE, incoming.data(),
                  received.data(), starts.data(), MPI_BYTE, MPI_COMM_WORLD);
    for (int peer = 0; peer < run.ranks; ++peer) {
      for (const Update& update :
           std::span(&incoming[starts[peer] / kBytes], received[peer] / kBytes)) {
        table[update.cell] += update.value;
      }
    }
  });
  return digest(table, run.rank * kTableCellsPerRank);
}

std::uint64_t sparse(const Run& run) {
  std::vector<double> whole(run.task.size);
  std::vector<double> own(run.task.size / run.ranks);
  const Index first = run.rank * std::ssize(own);
  const SparseRows rows(run.task, first, first + std::ssize(own));
  fill_with_noise(whole, 0);
  const auto count = static_cast<int>(own.size());
  run.timed_steps([&](Index) {
    rows.multiply(whole.data(), own);
    MPI_Allgather(own.data(), count, MPI_DOUBLE, whole.data(), count, MPI_DOUBLE, MPI_COMM_WORLD);
  });
  return digest(own, first);
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): MPI ends the job
  using namespace bench;
  CLI::App app("One kernel on MPI");
  Task task;
  task.add_options(app);
  const std::map<std::string, decltype(&stencil)> kernels{
      {"stencil", stencil}, {"transpose", transpose}, {"updates", updates}, {"sparse", sparse}};
  return run_mpi(app, argc, argv, [&](const World& world) {
    if (task.kernel != "updates" && task.size % world.size != 0) {
      throw std::runtime_error("the size must be a multiple of the ranks");
    }
    world.print_digest(kernels.at(task.kernel)({task, world.rank, world.size}));
  });
}
