#include "mpi/stencil/cuts.hpp"

#include <ranges>
#include <stdexcept>

namespace bench {
namespace {

// The longest, but a cut that shortens the rows must be worth it.
std::size_t axis_to_cut(const Box& box) {
  const Triple lengths{box.extent(0), box.extent(1), box.extent(2) - box.extent(2) / 8};
  return std::ranges::max_element(lengths) - lengths.begin();
}

void cut(const Box& box, int ranks, int pod_size, const Cost& cost, std::vector<Box>& blocks) {
  if (box.empty()) throw std::runtime_error("the grid is too small for so many ranks");
  if (ranks == 1) return blocks.push_back(box);
  // Thirds come first, while they can still be thick.
  const int unit = ranks > pod_size ? pod_size : 1;
  const int first_ranks = ranks / unit / (ranks / unit % 3 == 0 ? 3 : 2) * unit;
  const std::size_t axis = axis_to_cut(box);
  const auto before = [&](Index at) { return box.between(axis, box.begin[axis], at); };
  const auto after = [&](Index at) { return box.between(axis, at, box.end[axis]); };
  const auto places = std::views::iota(box.begin[axis] + 1, box.end[axis]);
  const Index place = *std::ranges::partition_point(places, [&](Index at) {
    return cost(before(at), first_ranks) < cost(after(at), ranks - first_ranks);
  });
  cut(before(place), first_ranks, pod_size, cost, blocks);
  cut(after(place), ranks - first_ranks, pod_size, cost, blocks);
}

}  // namespace

std::vector<Box> cut_into_blocks(const Box& grid, int pods, int pod_size, const Cost& cost) {
  std::vector<Box> blocks;
  cut(grid, pods * pod_size, pod_size, cost, blocks);
  return blocks;
}

}  // namespace bench
