// A rating's discharge is shared among all its outlets as if they had one level. A bank between two
// of them puts that in doubt.
#pragma once

#include <optional>

#include "core/outlets.hpp"

namespace flood {

struct PartedRiver {
  Window channel;    // the cells that may be the river's own, at that level
  Window beyond;     // the lowest ground that a bank parts from them
  double level = 0;  // on the bed's datum
  double share = 0;  // of the discharge, that the channel would get
};

// None if the river stands near enough to its rating while all ground behind banks is dry.
std::optional<PartedRiver> find_parted_river(const Problem& problem, std::size_t outflow);

}  // namespace flood
