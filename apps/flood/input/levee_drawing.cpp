#include "input/levee_drawing.hpp"

#include <algorithm>
#include <utility>

#include "core/breaches.hpp"
#include "core/stairs.hpp"
#include "input/levee_sides.hpp"
#include "input/openings.hpp"

namespace flood {
namespace {

constexpr double kHalfAWall = 1;  // cells. None reaches further from its middle

GridPoint nearest_on(const Segment& line, const GridPoint& point) {
  return point_on(line, share_nearest(line, point));
}

// Also if they only touch.
bool meet(const Segment& one, const Segment& other) {
  constexpr double kRounding = 1e-6;
  const auto reaches = [](const Segment& line, const Segment& across) {
    return std::abs(crossing(line, across) - 0.5) <= 0.5 + kRounding;
  };
  return reaches(one, other) && reaches(other, one);
}

}  // namespace

Wall::Wall(const Crest& crest, std::size_t its_levee, const Problem& problem)
    : line(crest.drawn),
      height(problem.levees[its_levee].gate ? -kWall : crest.height),
      levee(its_levee),
      is_gate(problem.levees[its_levee].gate) {
  for (const Breach& breach : problem.breaches) {
    if (const auto [from, to] = gap_in(crest, breach); from < to)
      height = std::min(height, breach.bottom);
  }
}

float sill_of(std::span<const Wall> walls) {
  float sill = -kWall;
  for (const Wall& wall : walls) {
    const auto replaces = [&](const Wall& one) {
      return one.is_gate && lie_along(one.line, wall.line);
    };
    if (std::ranges::none_of(walls, replaces)) sill = std::max(sill, wall.height);
  }
  return sill;
}

LeveeDrawing::LeveeDrawing(std::span<const Levee> levees, const Problem& problem)
    : grid_(problem.grid()), least_width_(widest_miss(problem.cell_size) / problem.cell_size) {
  for (std::size_t levee = 0; levee < levees.size(); ++levee) {
    for (const Crest& crest : levees[levee].crests) add({crest, levee, problem});
  }
  join_ends(problem);
}

void LeveeDrawing::add(const Wall& wall) {
  if (length_of(wall.line) == 0) return;
  by_place_.add(point_on(wall.line, 0.5), walls_.size());
  walls_.push_back(wall);
}

// An end that all but touches a line, or stops just short of one ahead, is meant to meet it.
void LeveeDrawing::join_ends(const Problem& problem) {
  std::vector<Wall> joints;
  for (const Segment& end : free_ends(problem)) {
    const double reach = kWidestChannel / length_of(end);
    const Segment onward{point_on(end, 1 - reach), point_on(end, 1 + reach)};
    std::optional<Wall> ahead;
    for (const std::size_t at : by_place_.near(end[1], kWidestChannel + kHalfAWall)) {
      Wall joint = walls_[at];
      const Segment line = std::exchange(joint.line, {end[1], nearest_on(joint.line, end[1])});
      if (length_of(joint.line) <= least_width_) joints.push_back(joint);
      if (lie_along(line, end) || !meet(onward, line)) continue;
      joint.line[1] = point_on(onward, crossing(onward, line));
      if (!ahead || length_of(joint.line) < length_of(ahead->line)) ahead = joint;
    }
    if (ahead) joints.push_back(*ahead);
  }
  for (const Wall& joint : joints) {
    if (length_of(joint.line) > 1e-6) add(joint);
  }
}

float LeveeDrawing::sill_along(const Segment& way) const {
  std::vector<Wall> crossed;
  for (const std::size_t at : by_place_.near(point_on(way, 0.5), length_of(way) / 2 + kHalfAWall)) {
    if (meet(way, walls_[at].line)) crossed.push_back(walls_[at]);
  }
  return sill_of(crossed);
}

// Between its ends and middle and the walls that run beside it, or at a bend those that do not.
std::vector<Midpoint> LeveeDrawing::midpoints_from(const Wall& wall, bool is_bend) const {
  constexpr double kLeastRoom = 0.3;  // of the width, to any wall
  const auto near = by_place_.near(point_on(wall.line, 0.5), kWidestChannel + 2 * kHalfAWall);
  std::vector<Midpoint> found;
  for (const double share : {0.0, 0.5, 1.0}) {
    const GridPoint start = point_on(wall.line, share);
    for (const std::size_t at : near) {
      const Segment& other = walls_[at].line;
      if (lie_along(other, wall.line) == is_bend) continue;
      if (!is_bend && std::abs(share_along(other, start) - 0.5) > 0.5) continue;
      const Segment across{start, nearest_on(other, start)};
      const double width = length_of(across);
      const GridPoint middle = point_on(across, 0.5);
      const auto is_close = [&](std::size_t any) {
        return distance(middle, nearest_on(walls_[any].line, middle)) < kLeastRoom * width;
      };
      // Lines along the outermost cells' outer halves have no faces, so they are not among these.
      const Window cells = cell_under({middle.row - 0.5, middle.column - 0.5}) |
                           cell_under({middle.row + 0.5, middle.column + 0.5});
      if (width > least_width_ && width < kWidestChannel && (cells & grid_) == cells &&
          !walls_[at].is_gate && std::ranges::none_of(near, is_close))
        found.push_back({middle, width, wall.levee});
    }
  }
  return found;
}

std::vector<Midpoint> LeveeDrawing::midpoints() const {
  constexpr double kLeastSpacing = 0.25;  // of the width
  std::vector<Midpoint> all;
  Neighbourhood<GridPoint> taken;
  Neighbourhood<GridPoint> straight;
  for (const bool is_bend : {false, true}) {
    for (const Wall& wall : walls_) {
      if (wall.is_gate || (is_bend && straight.near(wall.line[0], kWidestChannel).empty()))
        continue;
      for (const Midpoint& one : midpoints_from(wall, is_bend)) {
        const double spacing = kLeastSpacing * one.width;
        if (std::ranges::any_of(taken.near(one.point, spacing), [&](const GridPoint& other) {
              return distance(one.point, other) < spacing;
            }))
          continue;
        all.push_back(one);
        taken.add(one.point, one.point);
        if (!is_bend) straight.add(one.point, one.point);
      }
    }
  }
  return all;
}

}  // namespace flood
