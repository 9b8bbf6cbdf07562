// The spaces of kind kControl in a worker's saved state. Saves hold these numbers.
#pragma once

#include "model/spaces.hpp"

namespace polder::worker {

// A save may lack any but the first.
enum class ControlSpace : std::uint8_t {
  kMain,
  kExitsMark,
  kBinding,
  kFootprint,
  kRequests,
  kFields,
  kFieldWrites,
  kPublishedKinds,
  kOnDemand,
  kStreamPlaces
};

using polder::space_id;
inline SpaceId space_id(ControlSpace space) { return space_id(SpaceKind::kControl, index(space)); }

}  // namespace polder::worker
