#pragma once

#include <vector>

#include "core/problem.hpp"

// Guesses where the water will be, by running the forecast on a small sample of its terrain. The
// guess has the same bits on every processor, as the model does.
namespace flood {

// One of `shares` parts of the sample. A single point can cost a whole tile of a raster, so many
// workers should share the reading.
std::vector<float> read_sample(const Problem& problem, int share, int shares);

// The problem with a `wetness`. `sample` holds all shares, in order.
Problem rehearsed(Problem problem, std::vector<float> sample);

}  // namespace flood
