#pragma once

#include <cmath>

#include "core/structure_plans.hpp"

namespace flood {

inline GridPoint point_on(const Segment& line, double share) {
  return {std::lerp(line[0].row, line[1].row, share),
          std::lerp(line[0].column, line[1].column, share)};
}

// The share of the way along a line at which it comes nearest to a point.
inline double share_nearest(const Segment& line, const GridPoint& point) {
  const double down = line[1].row - line[0].row;
  const double across = line[1].column - line[0].column;
  const double along = (point.row - line[0].row) * down + (point.column - line[0].column) * across;
  return along <= 0 ? 0 : std::min(along / (down * down + across * across), 1.0);
}

inline double dot(const Segment& one, const Segment& other) {
  return (one[1].row - one[0].row) * (other[1].row - other[0].row) +
         (one[1].column - one[0].column) * (other[1].column - other[0].column);
}

// The share of the way along an endless line that is abreast of a point.
inline double share_along(const Segment& line, const GridPoint& point) {
  return dot(line, {line[0], point}) / dot(line, line);
}

inline double length_of(const Segment& line) { return std::sqrt(dot(line, line)); }

// Between two shares of its length.
inline Crest part_of(Crest crest, double from, double to) {
  crest.height += crest.rise * static_cast<float>((from + to - 1) / 2);
  crest.rise *= static_cast<float>(to - from);
  crest.length *= static_cast<float>(to - from);
  crest.drawn = {point_on(crest.drawn, from), point_on(crest.drawn, to)};
  return crest;
}

// Its sign tells the two sides apart.
inline double side_of(const GridPoint& point, const Segment& line) {
  return (line[1].row - line[0].row) * (point.column - line[0].column) -
         (line[1].column - line[0].column) * (point.row - line[0].row);
}

// The share of the way along a line at which another, endless one crosses it.
inline double crossing(const Segment& line, const Segment& other) {
  return side_of(line[0], other) / (side_of(line[0], other) - side_of(line[1], other));
}

inline GridPoint centre_of(const Window& cell) {
  return {static_cast<double>(cell.top) + 0.5, static_cast<double>(cell.left) + 0.5};
}

inline Window cell_under(const GridPoint& point) {
  return Window{0, 0, 1, 1}.shifted(static_cast<Index>(std::floor(point.row)),
                                    static_cast<Index>(std::floor(point.column)));
}

// From the centre of its own cell to that of the next.
inline Segment way_through(const CellFace& face) {
  return {centre_of({face.row, face.column}), centre_of({face.next_row(), face.next_column()})};
}

inline Segment corners_of(const CellFace& face) {
  return {{{static_cast<double>(face.next_row()), static_cast<double>(face.next_column())},
           {static_cast<double>(face.row + 1), static_cast<double>(face.column + 1)}}};
}

// Whether they are within 45 degrees of each other, either way.
inline bool lie_along(const Segment& one, const Segment& other) {
  return 2 * dot(one, other) * dot(one, other) > dot(one, one) * dot(other, other);
}

// The length within a box of a line through its middle, in the direction of `way`.
inline double chord_of(const Segment& box, const Segment& way) {
  const auto ways = [&](double GridPoint::*axis) {
    return (box[1].*axis - box[0].*axis) / std::abs(way[1].*axis - way[0].*axis);
  };
  return std::fmin(ways(&GridPoint::row), ways(&GridPoint::column)) * length_of(way);
}

// Calls `visit(face, share of the way)` for the faces that part the centres on a line's left from
// those on its right. They join the corners nearest to its ends, so the stairs of lines that meet
// leave no gap. Flow to the left is positive.
void walk_stair(const GridPoint& from, const GridPoint& to, const auto& visit) {
  const auto corner = [](double place) { return static_cast<Index>(std::floor(place + 0.5)); };
  const double rows = std::abs(to.row - from.row);
  const double columns = std::abs(to.column - from.column);
  const bool runs_north = to.row < from.row;
  const bool runs_east = to.column > from.column;
  Index row = corner(from.row);
  Index column = corner(from.column);
  while (row != corner(to.row) || column != corner(to.column)) {
    const double down = std::abs(static_cast<double>(row) + (runs_north ? -0.5 : 0.5) - from.row);
    const double across =
        std::abs(static_cast<double>(column) + (runs_east ? 0.5 : -0.5) - from.column);
    if (column == corner(to.column) || (row != corner(to.row) && down * columns < across * rows)) {
      visit(CellFace{runs_north ? --row : row++, column - 1, false, runs_north}, down / rows);
    } else {
      visit(CellFace{row - 1, runs_east ? column++ : --column, true, runs_east}, across / columns);
    }
  }
}

}  // namespace flood
