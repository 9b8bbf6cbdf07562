#pragma once

#include "program/atlas.hpp"
#include "random.hpp"

namespace polder::sim {

// A script with random arrays, transfers and a mailbox, and no supersteps yet.
Script random_declarations(Random& random, const Shape& shape, Features features);

// Other cuts for the same bounds. Some tiles may be empty, and some workers left without one.
Layout<3> random_recut(Random& random, const Layout<3>& layout, std::size_t dimensions,
                       std::size_t workers);

// The deepest level at which the transfer's two ends share a group, cell by cell.
Level deepest_level(const Shape& shape, const Atlas& atlas, const Region& from, const Region& to);

// Not empty, inside `bounds`, and at most `longest` cells along each dimension.
Box<3> random_box(Random& random, const Box<3>& bounds, Index longest);

std::vector<Point<3>> random_points(Random& random, const Box<3>& bounds);  // maybe none

}  // namespace polder::sim
