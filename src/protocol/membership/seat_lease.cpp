#include "protocol/membership/seat_lease.hpp"

#include <algorithm>

namespace polder {
namespace {

// The first letters after a long silence may have been under way since before an eviction. News of
// that follows within a round trip.
constexpr Duration kProbation = 2 * kHeartbeat;

Duration silence_of(const Context& context, const Member& member) {
  if (member.id == context.self.id) return {};
  return context.now - context.post.last_heard(member.id).value_or(Time());
}

}  // namespace

Duration longest_silence_in(const Context& context, const PodView& view, const Ring& ring) {
  Duration longest{};
  for (const Member& member : view.seats)
    longest = std::max(longest, silence_of(context, member) - ring.slack(member.id));
  return longest;
}

// Each of them was silent for `dead_after` before this view came.
void SeatLease::enter_view(const PodView& view) {
  for (const Member& member : view.evicted) {
    if (evicted_.insert(member.id).second) lease_.begin = real_now() + kLeaseSlack;
  }
}

// The others may have last heard this machine a heartbeat before it last heard them.
void SeatLease::renew(Time heard) {
  lease_.end =
      std::max(lease_.end, heard - kHeartbeat + context_.settings.dead_after + kLeaseSlack);
}

// In a ring, orders are too rare for a gap to show that they are stale. So it goes by the last
// report that the leader is known to have had.
void SeatLease::note_orders(const Orders& orders) {
  leaders_silence_ = orders.longest_silence;
  if (orders.answers) renew(Time(*orders.answers) - leaders_silence_);
}

void SeatLease::think(const PodView& view, const Ring& ring) {
  if (!includes(view.seats, context_.self.id) || ring.includes(context_.self.id)) return;
  const Member& leader = leader_of(view);
  const bool leads = leader.id == context_.self.id;
  const Duration silence =
      leads ? longest_silence_in(context_, view, ring) : silence_of(context_, leader);
  const Time heard = context_.now - silence;
  if (heard <= heard_.value_or(Time())) return;
  const Duration dead_after = context_.settings.dead_after;
  const Time really_heard = real_now() - silence;
  if (heard_ && really_heard - really_heard_ >= dead_after)
    trusted_from_ = really_heard + kProbation;
  heard_ = heard;
  really_heard_ = really_heard;
  if (really_heard < trusted_from_) return;
  renew(really_heard - (leads ? Duration() : leaders_silence_));
}

}  // namespace polder
