#pragma once

#include <functional>
#include <vector>

#include "common/box.hpp"

namespace bench {

// The time of a step, in any unit, if so many ranks share a box.
using Cost = std::function<double(const Box& box, int ranks)>;

// Each rank's block, by recursive bisection. A pod's ranks share one compact box. Throws if a rank
// would have no cells.
std::vector<Box> cut_into_blocks(const Box& grid, int pods, int pod_size, const Cost& cost);

}  // namespace bench
