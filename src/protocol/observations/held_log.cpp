#include "protocol/observations/held_log.hpp"

namespace polder {

void HeldLog::add(Entry entry) {
  if (!entry.observed.is_derived)
    causes_.emplace_hint(causes_.end(), entry.observed.position.ordinal(), end());
  entries_.push_back(std::move(entry));
}

void HeldLog::extend(ObservationLog part) {
  while (part.first <= end() && end() < part.end())
    add(std::move(part.entries[end() - part.first]));
}

void HeldLog::drop_first() {
  causes_.erase({entries_.front().observed.position.ordinal(), first_++});
  entries_.pop_front();
}

ObservationLog HeldLog::part(std::uint64_t from, std::size_t room_bytes) const {
  ObservationLog part{view, from, floor};
  for (std::size_t bytes = 0; part.end() < end() && bytes < room_bytes;) {
    part.entries.push_back(entries_[part.end() - first_]);
    bytes += kPositionBytes + size_of(part.entries.back().observed.value);
  }
  return part;
}

const Position* HeldLog::first_position_from(std::uint64_t ordinal) const {
  const auto found = causes_.lower_bound({ordinal, 0});
  return found == causes_.end() ? nullptr : &entries_[found->second - first_].observed.position;
}

void HeldLog::add_to(PodCauses& causes, std::uint64_t ordinal) const {
  for (auto at = causes_.lower_bound({ordinal, 0}); at != causes_.end() && at->first == ordinal;
       ++at) {
    const auto& [rank, observed] = entries_[at->second - first_];
    causes.add(rank, observed.position, chars_in(to_bytes(observed.value)));
  }
}

}  // namespace polder
