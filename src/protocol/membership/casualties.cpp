#include "protocol/membership/casualties.hpp"

#include <algorithm>

namespace polder {

std::uint64_t place_of(const Position& position) {
  std::uint64_t rounds = 0;
  for (const Progress& level : position.levels) rounds += index(level.sent);
  return rounds;
}

Casualty casualty_at(const PodView& view, Symptom symptom, std::uint64_t place) {
  const auto found = std::ranges::find_if(view.casualties, [&](const Casualty& one) {
    return one.symptom == symptom && one.place == place;
  });
  return found != view.casualties.end() ? *found : Casualty{symptom, place};
}

// A sick machine's workers die wherever they are, and then again at the save. So a worker's end
// further on clears the program at earlier places, or two such machines would fail the job. Nothing
// clears the furthest place, so the program's own crashes still come to their verdict.
void remember(Casualty casualty, PodView& view) {
  std::erase_if(view.casualties, [&](const Casualty& old) {
    const bool is_an_end = old.symptom == Symptom::kDeath || old.symptom == Symptom::kKill;
    if (old.symptom != casualty.symptom)
      return is_an_end && casualty.symptom != Symptom::kBadDisk && old.place < casualty.place;
    return old.symptom == Symptom::kHang ? old.place == casualty.place
                                         : old.place <= casualty.place;
  });
  view.casualties.push_back(std::move(casualty));
}

// The place of a bad disk is a job save, and the next bad disk replaces it.
void forget_casualties_before(const Save& base, PodView& view) {
  std::erase_if(view.casualties, [&](const Casualty& old) {
    return old.symptom != Symptom::kBadDisk && old.place < place_of(base.position);
  });
}

bool has_hung_since(const Save& base, const PodView& view, const std::string& address) {
  return std::ranges::any_of(view.casualties, [&](const Casualty& one) {
    return one.symptom == Symptom::kHang && one.place >= place_of(base.position) &&
           (address.empty() || one.times.contains(address));
  });
}

}  // namespace polder
