// Jacobi's method on an unstructured mesh: a ring of nodes, with chords across it. Each worker
// names the neighbours of its nodes once, and boundaries then move only those values.
// Usage: example-mesh [NODES [ITERATIONS]]
#include <fmt/core.h>

#include <polder/polder.hpp>

using polder::Index;

constexpr double kLeak = 0.05;

std::array<Index, 3> neighbours(Index node, Index nodes) {
  return {(node + 1) % nodes, (node + nodes - 1) % nodes, node * node % nodes};
}

double source(Index node) { return static_cast<double>(node % 17); }

int main(int argc, char** argv) {
  const Index nodes = argc > 1 ? std::stoll(argv[1]) : 100'000;
  const Index iterations = argc > 2 ? std::stoll(argv[2]) : 2000;

  polder::Job job;
  const auto head = job.array<double>("head", {nodes}, {.access = polder::Access::kClosed});
  const auto highest = job.state<Index>("highest node");
  const auto found = job.list<double>("its head");
  const Index first = job.tile(head).begin[0];
  const Index end = job.tile(head).end[0];

  std::vector<polder::Point<1>> links;
  for (Index node = first; node < end; ++node) {
    for (const Index other : neighbours(node, nodes)) links.emplace_back(other);
  }
  const auto ghosts = job.ghosts("neighbours", head, links);

  for (auto& step : job.supersteps(iterations)) {
    const std::vector<double> around = step.get(ghosts);
    const auto next = step.overwrite(head);
    for (Index node = first; node < end; ++node) {
      const double* three = &around[3 * (node - first)];
      next(node) = (source(node) + three[0] + three[1] + three[2]) / (3 + kLeak);
    }
  }

  for (auto& step : job.once()) {
    step.arg_max(highest, std::span(step.read(head).row(), end - first), first);
  }
  for (auto& step : job.once()) {
    step.fetch(found, head, std::vector<polder::Point<1>>{step.get(highest)});
  }
  if (job.rank() == 0)
    job.print(fmt::format("node {} head {}", job.get(highest), job.get(found)[0]));
}
