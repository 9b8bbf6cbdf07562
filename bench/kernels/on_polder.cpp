// Four kernels as a newcomer would write them: default arrays, and supersteps of the job.
#include "kernels/kernels.hpp"
#include "programs/program.hpp"

namespace bench {
namespace {

using polder::Box;
using polder::Job;
using polder::Step;

void timed_steps(Job& job, const Task& task, const auto& body) {
  task.time(job.rank(), job.supersteps(task.steps), body);
}

void fill(Job& job, polder::Array<double, 2> grid) {
  for (auto& step : job.once()) {
    const auto view = step.update(grid);
    const Box<2> tile = view.tile();
    for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
      fill_with_noise({view.row(y), static_cast<std::size_t>(tile.extent(1))},
                      y * job.bounds(grid).end[1] + tile.begin[1]);
    }
  }
}

std::uint64_t digest_of(const Step& step, polder::Array<double, 2> grid) {
  const auto view = step.read(grid);
  const Box<2> tile = view.tile();
  std::uint64_t sum = 0;
  for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
    sum += digest({view.row(y), static_cast<std::size_t>(tile.extent(1))},
                  y * step.bounds(grid).end[1] + tile.begin[1]);
  }
  return sum;
}

// Each returns what gives this worker's part of the digest.
using Digester = std::function<std::uint64_t(const Step&)>;

Digester stencil(Job& job, const Task& task) {
  const auto grid = job.array<double>("grid", {task.size, task.size}, {polder::halo(1)});
  fill(job, grid);
  timed_steps(job, task, [&](const Step& step) {
    const auto now = step.read(grid);
    const auto next = step.overwrite(grid);
    const Box<2> tile = now.tile();
    for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
      smooth_row(now.row(y - 1), now.row(y), now.row(y + 1), next.row(y), tile.extent(1));
    }
  });
  return [grid](const Step& step) { return digest_of(step, grid); };
}

Digester transpose(Job& job, const Task& task) {
  const auto strips = polder::Layout<2>::strips({{0, 0}, {task.size, task.size}}, job.ranks());
  const auto a = job.array<double>("a", strips);
  const auto b = job.array<double>("b", strips);
  fill(job, a);
  const Box<2> tile = job.tile(b);
  std::vector<double> columns(tile.size());
  timed_steps(job, task, [&](const Step& step) {
    step.get(a, {{0, tile.begin[0]}, {task.size, tile.end[0]}}, columns);
    const auto sums = step.update(b);
    add_transposed(columns.data(), task.size, tile.extent(0), sums.row(tile.begin[0]),
                   sums.row_bytes() / Index{sizeof(double)});
    const auto source = step.update(a);
    for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
      for (double& cell : std::span(source.row(y), task.size)) cell += 1;
    }
  });
  return [b](const Step& step) { return digest_of(step, b); };
}

Digester updates(Job& job, const Task& task) {
  const Index cells = kTableCellsPerRank * job.ranks();
  const auto table = job.array<double>("table", {cells});
  const Index stream = Index{job.rank()} << 40;
  std::vector<polder::Point<1>> points(task.size);
  const std::vector<double> ones(task.size, 1);
  timed_steps(job, task, [&](const Step& step) {
    for (Index i = 0; i < task.size; ++i) {
      points[i] = task.random_index(stream + step.number() * task.size + i, cells);
    }
    step.add(table, points, ones);
  });
  return [table](const Step& step) {
    return digest({step.read(table).row(), kTableCellsPerRank}, step.tile(table).begin[0]);
  };
}

Digester sparse(Job& job, const Task& task) {
  const auto whole = job.list<double>("whole");
  const Index first = task.size * job.rank() / job.ranks();
  std::vector<double> own(task.size * (job.rank() + 1) / job.ranks() - first);
  const SparseRows rows(task, first, first + std::ssize(own));
  fill_with_noise(own, first);
  for (auto& step : job.once()) step.all_gather(whole, own);
  timed_steps(job, task, [&](const Step& step) {
    rows.multiply(step.get(whole).data(), own);
    step.all_gather(whole, own);
  });
  return [=](const Step& step) { return step.rank() == 0 ? digest(step.get(whole), 0) : 0; };
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): Polder reports it
  using namespace bench;
  CLI::App app("One kernel on Polder");
  Task task;
  task.add_options(app);
  const std::map<std::string, decltype(&stencil)> kernels{
      {"stencil", stencil}, {"transpose", transpose}, {"updates", updates}, {"sparse", sparse}};
  return run_polder(app, argc, argv, [&](Job& job) {
    const auto total = job.state<std::uint64_t>("digest");
    print_digest(job, total, kernels.at(task.kernel)(job, task));
  });
}
