// The batches that have come for one seat at one level. Senders that wait for nobody can be far
// ahead, so what is early and finds no room is dropped, and asked for again from their logs.
#pragma once

#include <map>
#include <set>

#include "protocol/messages/round_messages.hpp"

namespace polder {

std::uint64_t size_of(const Batch& batch);  // of its parcels' bodies

// What a batch, and each parcel in it, takes beyond those bodies.
inline constexpr std::uint64_t kParcelOverheadBytes = 320;
inline std::uint64_t overhead_of(const Batch& batch) {
  return (1 + batch.parcels.size()) * kParcelOverheadBytes;
}

class Inbox {
 public:
  explicit Inbox(std::uint64_t room_bytes) : room_bytes_(room_bytes) {}

  void add(Seat from, Round round, Batch batch, bool is_due);
  bool has(Seat from, Round round) const;
  std::map<Seat, Batch> take(Round round);
  void trim(Round through);
  void forget_after(Round round);

  // Those up to that round that were dropped and have not come again. Each is named once.
  std::set<std::pair<Round, Seat>> take_dropped(Round through);

 private:
  std::uint64_t room_bytes_;
  std::uint64_t bytes_ = 0;
  std::map<Round, std::map<Seat, Batch>> batches_;
  std::set<std::pair<Round, Seat>> dropped_;
};

}  // namespace polder
