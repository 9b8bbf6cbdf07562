#include "protocol/leaders/pod_tree.hpp"

namespace polder {
namespace {

constexpr std::size_t kFanOut = 8;

Pod parent_of(Pod pod) { return static_cast<Pod>((index(pod) - 1) / kFanOut); }

}  // namespace

std::vector<Pod> tree_neighbours(Pod pod, const Shape& shape) {
  std::vector<Pod> neighbours;
  if (pod != Pod{0}) neighbours.push_back(parent_of(pod));
  for (const Pod child : Range<Pod>{static_cast<Pod>(index(pod) * kFanOut + 1), kFanOut}) {
    if (index(child) < shape.pod_count()) neighbours.push_back(child);
  }
  return neighbours;
}

bool is_in_branch(Pod pod, Pod branch) {
  while (pod > branch) pod = parent_of(pod);
  return pod == branch;
}

int tree_height(const Shape& shape) {
  int hops = 0;
  for (auto pod = static_cast<Pod>(shape.pod_count() - 1); pod != Pod{0}; pod = parent_of(pod))
    ++hops;
  return hops;
}

std::set<Pod> surroundings(Pod pod, const Shape& shape) {
  std::set<Pod> pods{pod};
  const std::size_t count = shape.pod_count();
  for (const std::size_t step : {std::size_t{1}, count - 1}) {
    pods.insert(static_cast<Pod>((index(pod) + step) % count));
  }
  for (const Pod neighbour : tree_neighbours(pod, shape)) pods.insert(neighbour);
  return pods;
}

std::set<Pod> concerns_of_branch(Pod branch, const Shape& shape) {
  std::set<Pod> pods = surroundings(branch, shape);
  for (const Pod mate : shape.pods(std::min(Level{1}, shape.pod_level()), branch))
    pods.insert(mate);
  for (const Pod neighbour : tree_neighbours(branch, shape)) {
    if (neighbour > branch) pods.merge(concerns_of_branch(neighbour, shape));
  }
  return pods;
}

}  // namespace polder
