// A cell lies on that side of a levee where its centre is, which need not be the side of a point in
// it.
#pragma once

#include "core/problem.hpp"

namespace flood {

double distance(const GridPoint& one, const GridPoint& other);

// A levee that is drawn across the way, with a segment that counts.
std::optional<std::size_t> levee_across(const Segment& way, const Problem& problem,
                                        const std::function<bool(const Segment&)>& counts);

bool is_behind_levee(const Window& cell, const GridPoint& seen_from, const Problem& problem);

// The cell whose centre is nearest to `point`, on the side of all levees where `stated` is.
Pipe::End cell_beside(const GridPoint& point, const GridPoint& stated, const Problem& problem);

}  // namespace flood
