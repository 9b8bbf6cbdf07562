// Compares the job arrays of two runs in different shapes.
#pragma once

#include "agent/drill/evidence.hpp"

namespace polder {

struct ShapeDifference {
  std::string first;  // as in "array 'water' after superstep 3 of the job"
  // Likewise, the first whose halos have stood still in an inner loop.
  std::optional<std::string> first_frozen;
};

bool has_shares(std::span<const Evidence> run);

std::optional<ShapeDifference> compare_shapes(std::span<const Evidence> one,
                                              std::span<const Evidence> other);

}  // namespace polder
