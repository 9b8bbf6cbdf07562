// One machine's copy of a seat's log of observations.
#pragma once

#include <deque>
#include <set>

#include "protocol/observations/cause_log.hpp"
#include "protocol/observations/messages.hpp"

namespace polder {

class HeldLog {
 public:
  using Entry = ObservationLog::Entry;

  HeldLog() = default;
  HeldLog(ViewNumber in_view, const ObservationLog& start)  // without its entries
      : view(in_view), floor(start.floor), first_(start.first) {}

  std::uint64_t first() const { return first_; }
  std::uint64_t end() const { return first_ + entries_.size(); }
  const std::deque<Entry>& entries() const { return entries_; }

  void add(Entry entry);
  void extend(ObservationLog part);  // unless that would leave a gap
  void drop_first();

  // From that entry on, until they fill the room.
  ObservationLog part(std::uint64_t from, std::size_t room_bytes) const;

  // These two pass over derived values, which are no causes.
  const Position* first_position_from(std::uint64_t ordinal) const;  // or null
  void add_to(PodCauses& causes, std::uint64_t ordinal) const;

  ViewNumber view{};  // these two as in ObservationLog
  std::uint64_t floor = 0;

 private:
  std::uint64_t first_ = 0;
  std::deque<Entry> entries_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> causes_;  // their ordinals and numbers
};

}  // namespace polder
