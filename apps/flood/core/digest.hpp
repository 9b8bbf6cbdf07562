#pragma once

#include <cstdint>
#include <string>

#include "core/problem.hpp"
#include "core/water.hpp"

namespace flood {

// The sum, modulo 2^64, of a hash of each cell's position and state. The digests of windows that
// tile the grid add up to the same value however it is cut.
std::uint64_t digest(const WaterView& water, const Window& window);

// "steps S cells C", the line before the last.
std::string size_line(const Problem& problem, Index steps);

// "digest HEX", the last line of a run.
std::string digest_line(std::uint64_t digest);

}  // namespace flood
