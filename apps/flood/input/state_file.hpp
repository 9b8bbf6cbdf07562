// What state.zarr says beside its cells. The format outlives a release: see "Hot start" in
// docs/flood-cycle.md.
#pragma once

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

class Section;
class Terrain;

inline constexpr const char* kGroundLayer = "ground";
inline constexpr const char* kBreachedLayer = "breached_ground";
inline constexpr const char* kPeakHeightLayer = "peak_height";
inline constexpr const char* kStateStore = "state.zarr";

// For the state at the last report.
struct StateTexts {
  std::string attributes;
  StoreFiles files;  // with what is too long for those
};
StateTexts describe_state(const Scenario& scenario, const Tables& tables);

// Sets the scenario's start time, water, peaks and totals from the `initial_state` of `top`. Its
// hazard and `start` must be set. The cells are opened only once they are read.
void read_initial_state(const Section& top, const Terrain& terrain, Scenario& scenario);

// Then, once the scenario has its structures, sets what they remember, and puts the water and its
// peaks on the ground as it now is.
void finish_initial_state(const Section& top, const Terrain& terrain, Scenario& scenario);

}  // namespace flood
