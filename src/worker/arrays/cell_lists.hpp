// Which cells of an array go where, when workers read them by lists of points.
#pragma once

#include <map>
#include <vector>

#include "model/ids.hpp"

namespace polder::worker {

// Both ends of a pair of workers have their offsets in the same order.
struct CellLists {
  using Offsets = std::vector<std::uint64_t>;

  std::map<Rank, Offsets> wanted;  // by owner: where its cells go in this worker's list
  std::map<Rank, Offsets> shown;   // by reader: where its cells lie in this worker's tile
  POLDER_FIELDS(wanted, shown)
};

}  // namespace polder::worker
