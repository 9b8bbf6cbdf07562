// Collectives of a round that give their result to no state of the program's.
#pragma once

#include "model/collectives.hpp"

namespace polder {

inline constexpr core::StateId kTalliedWrites{0xfffffffe};  // see worker/rounds/tallied_writes.hpp
// See worker/rounds/pushed_cells.hpp. It changes no result, and a replay may send another.
inline constexpr core::StateId kPushedCells{0xfffffffd};

}  // namespace polder
