// A machine that has been evicted may not know it yet. So its workers may change files only while
// its pod is known to count on it, and their successors wait until that is surely over.
// files/changes/fence.hpp enforces it. See journal/leases.md.
#pragma once

#include "protocol/membership/ring.hpp"
#include "protocol/status.hpp"

namespace polder {

// By which a lease outlasts the silence that counts as a crash. So a stall that evicts nobody ends
// none.
inline constexpr Duration kLeaseSlack = std::chrono::seconds(1);

// A leader needs all members, and a member the leader. Then no two that are cut off together keep
// each other's leases, and a lease hardly ever lapses unless the pod rolls back anyway.
Duration longest_silence_in(const Context& context, const PodView& view, const Ring& ring);

class SeatLease {
 public:
  explicit SeatLease(const Context& context) : context_(context) {}

  void enter_view(const PodView& view);
  void note_orders(const Orders& orders);
  void think(const PodView& view, const Ring& ring);

  const Lease& lease() const { return lease_; }

 private:
  Time real_now() const { return context_.now + context_.paused_for; }
  void renew(Time heard);

  const Context& context_;
  Lease lease_;
  std::set<MachineId> evicted_;
  Duration leaders_silence_{};
  std::optional<Time> heard_;  // by the context's clock, which leaves this machine's pauses out
  Time really_heard_;
  Time trusted_from_;
};

}  // namespace polder
