// An earlier run's water and peaks, on ground that may have changed since.
#pragma once

#include "core/problem.hpp"
#include "input/raster_file.hpp"

namespace flood {

// What stays where the ground's height is not the state's.
enum class Keep { kDepths, kLevels, kUnstated };

// The state's are real heights, and are not set if it lacks them.
struct Grounds {
  Field old_terrain;
  Field old_breached;
  Field terrain;
  Field breached;  // at the start
  double datum = 0;
};

// The problem must have its structures, and what they remember.
Field breached_at_start(const Problem& problem);

Field depths_on(const Grounds& grounds, const Field& depth, Keep keep, const RasterFile& store);

// The flows through the cells' faces on one `side`, but for those of ground that has risen out of
// the water. `depth` is that on the new ground.
Field flows_on(const Grounds& grounds, const Field& flow, Edge side, const Field& depth,
               const Window& grid);

// As Peaks::peak_height, from the state's own, or if that is not set from its greatest depths.
Field peak_heights_on(const Grounds& grounds, const Field& peak_height, const Field& greatest_depth,
                      float arrival_depth);

}  // namespace flood
