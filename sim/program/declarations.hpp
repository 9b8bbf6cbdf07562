#pragma once

#include "program/script.hpp"
#include "random.hpp"

namespace polder::sim {

// A script with random arrays, transfers and a mailbox, and no supersteps yet.
Script random_declarations(Random& random, const Shape& shape, Features features);

// Not empty, inside `bounds`, and at most `longest` cells along each dimension.
Box<3> random_box(Random& random, const Box<3>& bounds, Index longest);

}  // namespace polder::sim
