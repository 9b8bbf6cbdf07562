#include "model/distribution.hpp"

#include <fmt/format.h>

#include <limits>
#include <numeric>
#include <ranges>

#include "model/errors.hpp"

namespace polder {
namespace {

// Leaves room to add halos and to subtract any two indices.
constexpr Index kMaxIndex = Index{1} << 60;

// The grid of `count` blocks with the least area between them. Ties keep rows whole.
std::array<std::size_t, 3> best_grid(std::size_t count, const std::array<double, 3>& extents) {
  std::array<std::size_t, 3> best{};
  double least = std::numeric_limits<double>::infinity();
  for (std::size_t columns = 1; columns <= count; ++columns) {
    if (count % columns != 0) continue;
    for (std::size_t rows = 1; rows <= count / columns; ++rows) {
      if (count / columns % rows != 0) continue;
      const std::array grid{count / columns / rows, rows, columns};
      double area = 0;
      for (std::size_t d = 0; d < 3; ++d) area += static_cast<double>(grid[d] - 1) / extents[d];
      if (area >= least) continue;
      least = area;
      best = grid;
    }
  }
  return best;
}

std::vector<Index> subdivide(const std::vector<Index>& edges, Index parts) {
  std::vector<Index> finer;
  for (std::size_t slice = 0; slice + 1 < edges.size(); ++slice) {
    const Index length = edges[slice + 1] - edges[slice];
    for (Index i = 0; i < parts; ++i) {
      finer.push_back(edges[slice] + length / parts * i + length % parts * i / parts);
    }
  }
  finer.push_back(edges.back());
  return finer;
}

}  // namespace

Distribution::Distribution(const Layout<3>& layout, std::span<const std::uint32_t> sizes)
    : bounds_(layout.bounds) {
  for (std::size_t d = 0; d < 3; ++d) {
    if (bounds_.end[d] < bounds_.begin[d]) throw UsageError("an extent is negative");
    if (bounds_.begin[d] < -kMaxIndex || bounds_.end[d] > kMaxIndex) {
      throw UsageError("an index is beyond 2^60");
    }
    axes_[d].edges = {bounds_.begin[d], bounds_.end[d]};
  }
  if (std::ranges::all_of(layout.cuts, &std::vector<Index>::empty)) {
    cut_evenly(sizes);
  } else {
    cut_as_given(layout,
                 std::accumulate(sizes.begin(), sizes.end(), std::size_t{1}, std::multiplies<>()));
  }
}

void Distribution::cut_as_given(const Layout<3>& layout, std::size_t members) {
  Grid grid;
  for (std::size_t d = 0; d < 3; ++d) {
    std::vector<Index>& edges = axes_[d].edges;
    edges.insert(edges.begin() + 1, layout.cuts[d].begin(), layout.cuts[d].end());
    if (!std::ranges::is_sorted(edges)) throw UsageError("cuts must be in order and in bounds");
    grid[d] = edges.size() - 1;
  }
  const std::size_t tiles = grid[0] * grid[1] * grid[2];
  if (tiles > members) {
    throw UsageError(fmt::format("the cuts make {} tiles for {} workers", tiles, members));
  }
  add_level(grid);
}

void Distribution::cut_evenly(std::span<const std::uint32_t> sizes) {
  std::array<double, 3> extents;
  for (std::size_t d = 0; d < 3; ++d) extents[d] = std::max<double>(bounds_.extent(d), 1);
  for (const std::size_t size : sizes) {
    const Grid grid = best_grid(size, extents);
    for (std::size_t d = 0; d < 3; ++d) {
      extents[d] /= static_cast<double>(grid[d]);
      axes_[d].edges = subdivide(axes_[d].edges, static_cast<Index>(grid[d]));
    }
    add_level(grid);
  }
}

void Distribution::add_level(const Grid& grid) {
  const Grid strides{grid[1] * grid[2], grid[2], 1};
  for (std::size_t d = 0; d < 3; ++d) {
    std::vector<std::size_t> weights;
    for (const std::size_t outer : axes_[d].weights) {
      for (std::size_t i = 0; i < grid[d]; ++i) {
        weights.push_back(outer * grid[0] * strides[0] + i * strides[d]);
      }
    }
    axes_[d].weights = std::move(weights);
  }
  grids_.push_back(grid);
}

Box3 Distribution::tile(std::size_t member) const {
  Grid slice{};
  Grid scale{1, 1, 1};
  for (const Grid& grid : std::views::reverse(grids_)) {
    for (const std::size_t d : {2, 1, 0}) {
      slice[d] += member % grid[d] * scale[d];
      scale[d] *= grid[d];
      member /= grid[d];
    }
  }
  if (member > 0) return {};  // more members than tiles
  Box3 box;
  for (std::size_t d = 0; d < 3; ++d) {
    box.begin[d] = axes_[d].edges[slice[d]];
    box.end[d] = axes_[d].edges[slice[d] + 1];
  }
  return box.empty() ? Box3{} : box;
}

std::vector<Distribution::Share> Distribution::shares(const Box3& box) const {
  const Box3 inside = intersection(box, bounds_);
  if (inside.empty()) return {};
  Box3 slices;
  for (std::size_t d = 0; d < 3; ++d) {
    slices.begin[d] = static_cast<Index>(axes_[d].slice_of(inside.begin[d]));
    slices.end[d] = static_cast<Index>(axes_[d].slice_of(inside.end[d] - 1)) + 1;
  }
  std::vector<Share> found;
  for_each_row(slices, [&](Point3 slice) {
    for (; slice[2] < slices.end[2]; ++slice[2]) {
      std::size_t member = 0;
      for (std::size_t d = 0; d < 3; ++d) member += axes_[d].weights[slice[d]];
      const Box3 part = intersection(inside, tile(member));
      if (!part.empty()) found.push_back({member, part});
    }
  });
  return found;
}

}  // namespace polder
