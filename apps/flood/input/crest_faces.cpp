#include "input/crest_faces.hpp"

#include <cmath>

#include "core/stairs.hpp"

namespace flood {
namespace {

constexpr double kLongestWalk = 2e4;  // cells

// The shares of the way between which a line comes near the grid. They are equal if it does not.
std::pair<double, double> part_near(const Segment& line, const Window& grid, double margin) {
  double first = 0;
  double last = 1;
  const auto clip = [&](double from, double to, Index count) {
    const double one = (-margin - from) / (to - from);
    const double other = (static_cast<double>(count) + margin - from) / (to - from);
    first = std::clamp(std::fmin(one, other), first, last);
    last = std::clamp(std::fmax(one, other), first, last);
  };
  clip(line[0].row, line[1].row, grid.rows());
  clip(line[0].column, line[1].column, grid.columns());
  return {first, last};
}

double squared_distance(const GridPoint& point, const Segment& line) {
  const Segment way{point, point_on(line, share_nearest(line, point))};
  return dot(way, way);
}

}  // namespace

bool is_within(const CellFace& face, const Window& grid) {
  return (face.both_cells() & grid) == face.both_cells();
}

CellFace face_between(const Window& one, const Window& other) {
  const Window both = one | other;
  return {both.top, both.left, one.left == other.left};
}

// A stair parts the centres just so.
std::vector<Window> cells_along(const Segment& way) {
  std::vector<Window> cells{cell_under(way[0])};
  walk_stair(
      {way[0].row - 0.5, way[0].column - 0.5}, {way[1].row - 0.5, way[1].column - 0.5},
      [&](const CellFace& face, double) {
        const Index step = face.is_reversed == face.is_south ? 1 : -1;
        cells.push_back(cells.back().shifted(face.is_south ? 0 : step, face.is_south ? step : 0));
      });
  return cells;
}

std::vector<Crest> crests_along(const Segment& line, double first_height, double last_height,
                                double datum, const Window& grid) {
  const double down = line[1].row - line[0].row;
  const double across = line[1].column - line[0].column;
  std::vector<Crest> crests;
  std::vector<double> cuts{0};
  const auto add = [&](const CellFace& face) {
    // One stands for all in a row that are off the grid.
    if (!crests.empty() && !is_within(face, grid) && !is_within(crests.back().face, grid)) {
      crests.pop_back();
      cuts.pop_back();
    }
    crests.push_back({.face = face, .segment = line});
    const auto corner = [&](Index row, Index column) {
      return share_nearest(line, {static_cast<double>(row), static_cast<double>(column)});
    };
    cuts.push_back(std::max(corner(face.next_row(), face.next_column()),
                            corner(face.row + 1, face.column + 1)));
  };
  // Rounding may give a part other stairs than the whole, so only very long lines are cut.
  constexpr double kMargin = 4;
  const bool is_long = std::abs(down) + std::abs(across) > kLongestWalk;
  const auto part = is_long ? part_near(line, grid, kMargin) : std::pair(0.0, 1.0);
  walk_stair(point_on(line, part.first), point_on(line, part.second),
             [&](const CellFace& face, double) { add(face); });
  if (crests.empty() && (down != 0 || across != 0)) {
    add({});
    crests[0].is_beside_last = true;
  }
  cuts.back() = 1;
  // An end just beyond the grid has no face of its own, and must not lengthen the last one.
  if (!crests.empty() && !crests[0].is_beside_last) {
    const auto [first, last] = part_near(line, grid, 0);
    if (is_within(crests.front().face, grid)) cuts.front() = std::min(first, cuts[1]);
    if (is_within(crests.back().face, grid)) cuts.back() = std::max(last, cuts.end()[-2]);
  }
  for (std::size_t at = 0; at < crests.size(); ++at) {
    crests[at].length =
        static_cast<float>((cuts[at + 1] - cuts[at]) * std::sqrt(down * down + across * across));
    crests[at].drawn = {point_on(line, cuts[at]), point_on(line, cuts[at + 1])};
    crests[at].height = static_cast<float>(
        std::lerp(first_height, last_height, (cuts[at] + cuts[at + 1]) / 2) - datum);
    crests[at].rise = static_cast<float>((cuts[at + 1] - cuts[at]) * (last_height - first_height));
  }
  return crests;
}

void CrestsByCorner::add(std::span<const Crest> crests) {
  for (const Crest& crest : crests) {
    const CellFace& face = crest.face;
    crests_[{face.next_row(), face.next_column()}].push_back(&crest);
    crests_[{face.row + 1, face.column + 1}].push_back(&crest);
  }
}

std::span<const Crest* const> CrestsByCorner::around(const GridPoint& point) const {
  const auto found = crests_.find({static_cast<Index>(std::floor(point.row + 0.5)),
                                   static_cast<Index>(std::floor(point.column + 0.5))});
  return found == crests_.end() ? std::span<const Crest* const>() : found->second;
}

const Crest* CrestsByCorner::host_of(const Crest& loose) const {
  const GridPoint middle = point_on(loose.drawn, 0.5);
  const auto near = around(middle);
  if (near.empty()) return nullptr;
  return std::ranges::min(near, {},
                          [&](const Crest* one) { return squared_distance(middle, one->drawn); });
}

bool CrestsByCorner::covers(const GridPoint& point) const {
  return std::ranges::any_of(around(point), [&](const Crest* one) {
    const double share = share_nearest(one->drawn, point);
    return share > 0 && share < 1 && squared_distance(point, one->drawn) < 0.5 * 0.5;
  });
}

}  // namespace flood
