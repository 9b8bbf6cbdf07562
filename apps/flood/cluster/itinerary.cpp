#include "cluster/itinerary.hpp"

namespace flood {

// To write a frame takes loops of the job, and so does showing it once its period stands.
Itinerary plan_stretch(const Problem& problem, Clock& clock, bool are_frames_held,
                       std::size_t most_reviews) {
  const bool follows_draft = !are_frames_held && !problem.time_step && !clock.starts_period();
  for (Itinerary way;;) {
    const bool has_frame = ends_frame(problem, clock.next(problem));
    ++way.steps;
    if (has_frame) way.frames.insert(way.steps);
    if (!has_frame && !clock.ends_period(problem)) continue;
    if (follows_draft || (has_frame && !are_frames_held) || clock.has_last_report() ||
        way.reviews.size() == most_reviews)
      return way;
    way.reviews.push_back(way.steps);
  }
}

}  // namespace flood
