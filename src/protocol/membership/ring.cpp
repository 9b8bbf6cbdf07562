#include "protocol/membership/ring.hpp"

#include <ranges>

namespace polder {
namespace {

// So a leader hears a hundred reports a second. A lease would not outlast a longer gap and a stall.
constexpr Duration kGapForEachSeat = 10ms;
constexpr Duration kLongestGap = 640ms;

// Three turns at ease, even if the third comes a moment early.
constexpr Duration kPulseGap = 3 * kTurnAtEase - 10ms;
constexpr Duration kGapBetweenTips = 2 * kHeartbeat;

// The holder of its copies is far from it and in another domain, but guards it in return. With the
// next machine as well, the loss of both is noticed as soon as that of one.
std::vector<Member> guardians_of(const Context& context, Pod pod, const Member& ward) {
  const std::vector<Member>& seats = context.roster->view(pod).seats;
  const std::size_t place = std::ranges::find(seats, ward.id, &Member::id) - seats.begin();
  std::vector<Member> guardians;
  const auto add = [&](const Member& machine) {
    if (machine.id != ward.id && !includes(guardians, machine.id)) guardians.push_back(machine);
  };
  add(context.roster->partner(context.seating.seats(pod).first + place));
  for (std::size_t ahead = 1; ahead < seats.size() && guardians.size() < 2; ++ahead)
    add(seats[(place + ahead) % seats.size()]);
  return guardians;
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
    std::vector<Member> guardians = guardians_of(context, pod, ward);
    if (place > kDeputies) members_.insert(ward.id);
    if (polder::includes(guardians, context.self.id)) wards_.push_back(ward);
    if (ward.id == context.self.id) guardians_ = std::move(guardians);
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
  if (pulsing_.allows(context_.now_with_pauses(), kPulseGap)) {
    for (const Member& guardian : guardians_) context_.post.send(guardian, Pulse{});
  }
  for (const Member& ward : wards_) {
    if (!is_overdue(ward, {}) || !tipping_[ward.id].allows(context_.now, kGapBetweenTips)) continue;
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
