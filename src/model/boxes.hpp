// Arithmetic on the core's three-dimensional boxes.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "polder/geometry.hpp"

namespace polder {

using Point3 = Point<3>;
using Box3 = Box<3>;

Point3 plus(const Point3& a, const Point3& b);
Point3 minus(const Point3& a, const Point3& b);
Box3 shifted(const Box3& box, const Point3& by);

// An empty box stays empty.
Box3 grown(const Box3& box, const Point3& before, const Point3& after);

// The least box that covers both.
Box3 hull(Box3 a, const Box3& b);

// Disjoint boxes that hold the cells of `from` that are in no box of `without`.
std::vector<Box3> difference(std::span<const Box3> from, std::span<const Box3> without);

// Where `point` comes among the cells of `box`, in row-major order.
Index ordinal_in(const Box3& box, const Point3& point);

// As the user wrote them, with the last `dimensions` indices only.
std::string describe(const Point3& point, std::size_t dimensions);
std::string describe(const Box3& box, std::size_t dimensions);

// Visits the first cell of each row, in row-major order.
template <class Visit>
void for_each_row(const Box3& box, Visit visit) {
  if (box.empty()) return;
  for (Index plane = box.begin[0]; plane < box.end[0]; ++plane) {
    for (Index row = box.begin[1]; row < box.end[1]; ++row) visit(Point3{plane, row, box.begin[2]});
  }
}

}  // namespace polder
