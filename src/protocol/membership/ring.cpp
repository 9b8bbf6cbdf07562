#include "protocol/membership/ring.hpp"

#include <ranges>

namespace polder {
namespace {

// So a leader hears a hundred reports a second. A lease would not outlast a longer gap and a stall.
constexpr Duration kGapForEachSeat = 10ms;
constexpr Duration kLongestGap = 640ms;

constexpr Duration kPulseGap = 2 * kHeartbeat;

// The holder of its copies is far from it and in another domain. So a crash that the pod can
// survive leaves the guardians of all its victims.
const Member& guardian_of(const Context& context, Pod pod, const Member& ward) {
  const std::vector<Member>& seats = context.roster->view(pod).seats;
  const std::size_t place = std::ranges::find(seats, ward.id, &Member::id) - seats.begin();
  const Member& partner = context.roster->partner(context.seating.seats(pod).first + place);
  return partner.id != ward.id ? partner : seats[(place + seats.size() / 2) % seats.size()];
}

}  // namespace

Duration repeat_gap(const PodView& view) {
  if (!has_ring(view)) return kHeartbeat;
  return std::min<Duration>(kGapForEachSeat * view.seats.size(), kLongestGap);
}

Ring::Ring(Context& context, Pod pod)
    : context_(context), gap_(repeat_gap(context.roster->view(pod))), began_(context.now) {
  if (!has_ring(context.roster->view(pod))) return;
  const std::vector<Member> machines = machines_by_office(context.roster->view(pod));
  std::ranges::copy(machines | std::views::take(1 + kDeputies), std::back_inserter(officers_));
  // The deputies have guardians too, in case one is lost along with the leader.
  for (std::size_t place = 1; place < machines.size(); ++place) {
    const Member& ward = machines[place];
    const Member& guardian = guardian_of(context, pod, ward);
    if (guardian.id == ward.id) continue;
    if (place > kDeputies) members_.insert(ward.id);
    if (guardian.id == context.self.id) wards_.push_back(ward);
    if (ward.id == context.self.id) guardian_ = guardian;
  }
}

// Silence on a link that has yet to wake says nothing. The leader then goes by the reports.
bool Ring::is_overdue(const Member& ward, Duration from_now) const {
  const std::optional<Time> heard = context_.post.last_heard(ward.id);
  return context_.post.is_gone(ward.id) ||
         (heard && context_.now + from_now - std::max(*heard, began_) >=
                       suspicious_silence(context_.settings));
}

void Ring::think() {
  if (guardian_ && pulsing_.allows(context_.now_with_pauses(), kPulseGap))
    context_.post.send(*guardian_, Pulse{});
  const auto is_due = [&](const Member& ward) { return is_overdue(ward, {}); };
  if (std::ranges::none_of(wards_, is_due) || !tipping_.allows(context_.now, kPulseGap)) return;
  for (const Member& ward : wards_) {
    if (!is_due(ward)) continue;
    for (const Member& officer : officers_) {
      if (officer.id != ward.id) context_.post.send(officer, Overdue{ward.id});
    }
  }
}

bool Ring::is_at_ease() const {
  return std::ranges::none_of(wards_,
                              [&](const Member& ward) { return is_overdue(ward, kTurnAtEase); });
}

}  // namespace polder
