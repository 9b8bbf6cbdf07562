// What state.zarr says beside its cells. The format outlives a release: see "Hot start" in
// docs/flood-cycle.md.
#pragma once

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

class Section;
class Terrain;

inline constexpr const char* kGroundLayer = "ground";
inline constexpr const char* kStateStore = "state.zarr";

// The text of the store's attributes, for the state at the last report.
std::string describe_state(const Scenario& scenario, const Tables& tables);

// Sets the scenario's start time, water, peaks and totals from the `initial_state` of `top`. Its
// hazard and `start` must be set. The cells are opened only once they are read.
void read_initial_state(const Section& top, const Terrain& terrain, Scenario& scenario);

// Then, once the scenario has its structures, sets what they remember.
void read_earlier_nodes(Scenario& scenario);

}  // namespace flood
