// Which rasters a forecast has, and what their cells hold.
#pragma once

#include "input/scenario.hpp"
#include "output/layer.hpp"

namespace flood {

std::vector<Layer> layers_of(const Problem& problem);
std::vector<Layer> all_layers();  // that any problem may have

// Those of a state for a hot start.
std::vector<Layer> state_layers_of(const Problem& problem);

// Sets `values` in the cells' window.
void copy_layer(const FinalCells& cells, const Layer& layer, const Scenario& scenario,
                const Plane<float>& values);

}  // namespace flood
