#include "cluster/itinerary.hpp"

namespace flood {

Itinerary plan_stretch(const Problem& problem, Clock& clock, std::size_t most_reviews) {
  for (Itinerary way;;) {
    const bool has_frame = ends_frame(problem, clock.next(problem));
    ++way.steps;
    if (has_frame) way.frames.insert(way.steps);
    if (!has_frame && !clock.ends_period(problem)) continue;
    if (clock.has_last_report() || way.reviews.size() == most_reviews) return way;
    way.reviews.push_back(way.steps);
  }
}

}  // namespace flood
