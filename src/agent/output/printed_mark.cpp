#include "agent/output/printed_mark.hpp"

#include <algorithm>
#include <vector>

namespace polder {

std::span<const PrintedMark::Stretch> PrintedMark::stretches() const {
  return std::span(stretches_).first(std::min<std::size_t>(count_, stretches_.size()));
}

void PrintedMark::add(Stretch stretch) {
  std::vector<Stretch> all;
  for (const Stretch& other : stretches()) {
    if (other.run != stretch.run || other.to < stretch.from || other.from > stretch.to) {
      all.push_back(other);
    } else {
      stretch = {stretch.run, std::min(stretch.from, other.from), std::max(stretch.to, other.to)};
    }
  }
  all.insert(std::ranges::lower_bound(all, stretch), stretch);
  count_ = std::min(all.size(), stretches_.size());
  std::ranges::copy(std::span(all).last(count_), stretches_.begin());
}

void PrintedMark::add(const PrintedMark& other) {
  for (const Stretch& stretch : other.stretches()) add(stretch);
  gaps = std::max(gaps, other.gaps);
  reported_gaps = std::max(reported_gaps, other.reported_gaps);
}

std::optional<std::uint64_t> PrintedMark::end_of(std::uint64_t run) const {
  std::optional<std::uint64_t> end;
  for (const Stretch& stretch : stretches()) {
    if (stretch.run == run) end = stretch.to;
  }
  return end;
}

PrintedMark::Stretch PrintedMark::first_new(Stretch stretch) const {
  for (const Stretch& printed : stretches()) {
    if (printed.run != stretch.run || printed.from == printed.to) continue;
    if (printed.from <= stretch.from) {
      stretch.from = std::clamp(printed.to, stretch.from, stretch.to);
    } else {
      stretch.to = std::min(stretch.to, printed.from);
    }
  }
  return stretch;
}

bool PrintedMark::is_well_formed() const {
  return count_ <= stretches_.size() && reported_gaps <= gaps &&
         std::ranges::is_sorted(stretches()) &&
         std::ranges::all_of(stretches(), [](const Stretch& one) { return one.from <= one.to; });
}

bool PrintedMark::has_printed_beyond(std::uint64_t run, std::uint64_t byte,
                                     std::uint64_t last_run) const {
  return std::ranges::any_of(stretches(), [&](const Stretch& printed) {
    return printed.to > 0 && printed.run <= last_run &&
           std::pair(printed.run, printed.to) > std::pair(run, byte);
  });
}

}  // namespace polder
