#pragma once

#include <set>

#include "core/clock.hpp"

namespace flood {

// A stretch as it will go if no review changes anything. All count steps from its start.
struct Itinerary {
  Index steps = 0;
  std::vector<Index> reviews;  // the periods' ends and frames that it passes
  std::set<Index> frames;      // also one at its end
};

// Winds the clock to the end of its next stretch.
Itinerary plan_stretch(const Problem& problem, Clock& clock, std::size_t most_reviews);

}  // namespace flood
