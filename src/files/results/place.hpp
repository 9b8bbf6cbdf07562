// Where in a job's history a file was written. No clock has a part in it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "model/ids.hpp"

namespace polder::results {

struct Place {
  std::uint64_t run = 0;  // 0 for a copy that a rank has brought from another disk
  // The writer's pod. If the write was not heard, each pod that was at work in the folder.
  std::map<Pod, ViewNumber> views;
  // From the job inward: the boundaries that it had passed, then the writer's group at the next
  // level, the boundaries that this had passed, and so on. Empty if the write was not heard.
  std::vector<std::uint64_t> steps;
  bool is_open_ended = false;  // it was written there or at any later position
  std::optional<Seat> seat;    // the writer's, if that is known
  bool started_alone =
      false;  // its view took back nothing of the pod's other seats, for all it knows

  bool operator==(const Place&) const = default;
  POLDER_FIELDS(run, views, steps, is_open_ended, seat, started_alone)
};

// Whether a file from `later` replaces one from `earlier`. If neither precedes the other, the
// program has put no boundary between the two writes.
bool precedes(const Place& earlier, const Place& later);

}  // namespace polder::results
