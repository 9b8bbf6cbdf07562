// Which member of a group owns which cells of an array.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "model/boxes.hpp"

namespace polder {

// The tiles always form one grid, so each dimension of an index is looked up by itself.
class Distribution {
 public:
  struct Share {
    std::size_t member;
    Box3 box;
  };

  // `sizes` is the shape of the group, from the outside in. Throws UsageError.
  Distribution(const Layout<3>& layout, std::span<const std::uint32_t> sizes);

  const Box3& bounds() const { return bounds_; }
  Box3 tile(std::size_t member) const;
  std::size_t owner(const Point3& point) const {  // the point must be in bounds
    std::size_t member = 0;
    for (std::size_t d = 0; d < 3; ++d) member += owner_along(d, point[d]);
    return member;
  }
  std::size_t owner_along(std::size_t d, Index index) const {  // one dimension's term of that sum
    return axes_[d].weights[axes_[d].slice_of(index)];
  }

  // The non-empty parts of `box` that lie in each tile.
  std::vector<Share> shares(const Box3& box) const;

 private:
  // The slices of one dimension. Slice i starts at edges[i], and adds weights[i] to the member.
  struct Axis {
    std::vector<Index> edges;
    std::vector<std::size_t> weights{0};

    // Indices are often random, so this search takes no branch that depends on them.
    std::size_t slice_of(Index index) const {
      std::size_t first = 0;
      for (std::size_t count = weights.size(); count > 1; count -= count / 2) {
        first += edges[first + count / 2] <= index ? count / 2 : 0;
      }
      return first;
    }
  };
  using Grid = std::array<std::size_t, 3>;

  void cut_as_given(const Layout<3>& layout, std::size_t members);
  void cut_evenly(std::span<const std::uint32_t> sizes);
  void add_level(const Grid& grid);

  Box3 bounds_;
  std::array<Axis, 3> axes_;
  std::vector<Grid> grids_;  // how each level divides the one around it
};

}  // namespace polder
