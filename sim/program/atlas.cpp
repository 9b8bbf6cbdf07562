#include "program/atlas.hpp"

namespace polder::sim {
namespace {

// Empty if the layout has fewer tiles than that.
Box<3> nth_tile(const Layout<3>& layout, std::size_t number) {
  Box<3> box = layout.bounds;
  for (const std::size_t d : {2, 1, 0}) {
    const std::vector<Index>& cuts = layout.cuts[d];
    const std::size_t part = number % (cuts.size() + 1);
    number /= cuts.size() + 1;
    if (part > 0) box.begin[d] = cuts[part - 1];
    if (part < cuts.size()) box.end[d] = cuts[part];
  }
  return number == 0 ? box : Box<3>{};
}

}  // namespace

std::vector<Point<3>> points_of(const Box<3>& box) {
  std::vector<Point<3>> points;
  points.reserve(box.size());
  for (Index z = box.begin[0]; z < box.end[0]; ++z) {
    for (Index y = box.begin[1]; y < box.end[1]; ++y) {
      for (Index x = box.begin[2]; x < box.end[2]; ++x) points.emplace_back(z, y, x);
    }
  }
  return points;
}

Atlas::Atlas(const Shape& shape, const std::vector<ArrayPlan>& arrays)
    : shape_(shape),
      arrays_(arrays),
      tiles_(shape.rank_count()),
      cells_by_rank_(shape.rank_count()) {
  for (const Rank rank : shape.group(kJobLevel, Rank{})) {
    for (std::size_t array = 0; array < arrays.size(); ++array) {
      tiles_[index(rank)].push_back(new_tile(array, rank));
    }
  }
}

Atlas::Tile Atlas::new_tile(std::size_t array, Rank rank) {
  const Level level = arrays_[array].per_pod ? shape_.pod_level() : kJobLevel;
  const std::size_t number = shape_.group(level, rank).offset(rank);
  std::size_t& cells = cells_by_rank_[index(rank)];
  const Tile tile{nth_tile(layout(array, shape_.pod_of(rank)), number), cells};
  cells += tile.box.size();
  return tile;
}

void Atlas::relayout(std::size_t array, Pod pod, const Layout<3>& layout) {
  const bool per_pod = arrays_[array].per_pod;
  arrays_[array].layouts[per_pod ? index(pod) : 0] = layout;
  for (const Rank rank : shape_.group(kJobLevel, Rank{})) {
    if (!per_pod || shape_.pod_of(rank) == pod) tiles_[index(rank)][array] = new_tile(array, rank);
  }
}

Cell Atlas::cell(std::size_t array, Pod pod, const Point<3>& point) const {
  std::size_t number = 0;
  for (const std::size_t d : {0, 1, 2}) {
    const std::vector<Index>& cuts = layout(array, pod).cuts[d];
    number = number * (cuts.size() + 1) + (std::ranges::upper_bound(cuts, point[d]) - cuts.begin());
  }
  if (arrays_[array].per_pod) number += index(pod) * shape_.sizes.back();
  const auto& [box, first_slot] = tiles_[number][array];
  std::size_t offset = 0;
  for (const std::size_t d : {0, 1, 2}) offset = offset * box.extent(d) + (point[d] - box.begin[d]);
  return {static_cast<Rank>(number), first_slot + offset, arrays_[array].type};
}

const Layout<3>& Atlas::layout(std::size_t array, Pod pod) const {
  return arrays_[array].layouts[arrays_[array].per_pod ? index(pod) : 0];
}

}  // namespace polder::sim
