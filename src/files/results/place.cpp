#include "files/results/place.hpp"

#include <algorithm>

namespace polder::results {

// A resume or a rollback takes back what came after its save, however far that had got.
bool precedes(const Place& earlier, const Place& later) {
  if (earlier.run != later.run) return earlier.run < later.run;
  const bool are_of_two_seats = earlier.seat && later.seat && earlier.seat != later.seat;
  for (const auto& [pod, view] : earlier.views) {
    const auto other = later.views.find(pod);
    if (other == later.views.end() || other->second == view) continue;
    const bool is_older = view < other->second;
    if (!are_of_two_seats || !(is_older ? later : earlier).started_alone) return is_older;
  }
  if (earlier.is_open_ended) return false;
  const auto [one, other] = std::ranges::mismatch(earlier.steps, later.steps);
  if (one == earlier.steps.end() || other == later.steps.end()) return false;
  const bool are_in_one_group = (one - earlier.steps.begin()) % 2 == 0;
  return are_in_one_group && *one < *other;
}

}  // namespace polder::results
