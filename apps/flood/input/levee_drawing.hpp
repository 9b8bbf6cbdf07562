// The levees as they are drawn, with the narrow channels between them that cells may not show.
#pragma once

#include <cmath>
#include <map>
#include <span>

#include "core/problem.hpp"

namespace flood {

// In cells. Walls that are further apart always have an unbroken chain of cells between them.
inline constexpr double kWidestChannel = 1.5;

// Things by the cell in which they lie.
template <class Thing>
class Neighbourhood {
 public:
  void add(const GridPoint& place, const Thing& thing) {
    things_.emplace(std::pair(whole(place.row), whole(place.column)), thing);
  }

  // Those within reach, and some more.
  std::vector<Thing> near(const GridPoint& place, double reach) const {
    std::vector<Thing> found;
    for (Index row = whole(place.row - reach); row <= whole(place.row + reach); ++row) {
      const auto end = things_.upper_bound({row, whole(place.column + reach)});
      for (auto at = things_.lower_bound({row, whole(place.column - reach)}); at != end; ++at)
        found.push_back(at->second);
    }
    return found;
  }

 private:
  static Index whole(double place) { return static_cast<Index>(std::floor(place)); }

  std::multimap<std::pair<Index, Index>, Thing> things_;
};

// A piece of a levee, as low as its gate or a breach can make it.
struct Wall {
  Wall(const Crest& crest, std::size_t levee, const Problem& problem);

  Segment line;
  float height = 0;
  std::size_t levee = 0;
  bool is_gate = false;
};

// The level from which water passes them all. A gate stands for those that it lies along.
float sill_of(std::span<const Wall> walls);

// A place midway between two walls.
struct Midpoint {
  GridPoint point;
  double width = 0;  // in cells
  std::size_t levee = 0;
};

class LeveeDrawing {
 public:
  // The levees are the problem's, before any was moved for a gate's channel.
  LeveeDrawing(std::span<const Levee> levees, const Problem& problem);

  // For a straight way of a few cells. It is -kWall if no levee is in it.
  float sill_along(const Segment& way) const;

  // Along all narrow channels and round their bends, so close that each can be seen from the next.
  std::vector<Midpoint> midpoints() const;

 private:
  void add(const Wall& wall);
  void join_ends(const Problem& problem);
  std::vector<Midpoint> midpoints_from(const Wall& wall, bool is_bend) const;

  Window grid_;
  double least_width_;
  std::vector<Wall> walls_;
  Neighbourhood<std::size_t> by_place_;
};

}  // namespace flood
