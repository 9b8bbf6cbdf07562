#include "protocol/leaders/order_sender.hpp"

#include "protocol/membership/seat_lease.hpp"

namespace polder {
namespace {

// While a pod is whole, only the deputies need to hear from their leader at every heartbeat.
constexpr std::size_t kBeatsBetweenRepeats = 4;

constexpr Duration kGapBetweenBoards = 1s;

// Each member's new copy changes the holders. Telling all members of each at once would cost the
// square of the pod's size, on the thread that carries the leader's halos.
Orders::Standing without_holders(Orders::Standing standing) {
  for (Stock& stock : standing.stock) stock.holders.clear();
  return standing;
}

}  // namespace

OrderSender::OrderSender(Context& context, PodSummaries& pod_summaries, Pod pod,
                         const PodView& view)
    : context_(context), pod_summaries_(pod_summaries), pod_(pod), view_(view) {
  for (const Seat seat : context.seating.seats(pod)) {
    for (const Member& holder : context.roster->holders(seat)) {
      if (ring_.includes(holder.id)) served_[holder.id].duties.insert(seat);
    }
  }
}

// Compares with the last call.
bool OrderSender::is_news(const Orders::Standing& standing,
                          const std::vector<Orders::Limits>& limits) {
  std::vector<Round> permits;
  if (pod_summaries_.own().standing.condition.pressed) {
    for (const Orders::Limits& at_level : limits)
      permits.insert(permits.end(), {at_level.floor, at_level.permit});
  }
  // This moves with every round, and can wait.
  sent_decisions_.printed = context_.decisions.printed;
  sent_decisions_.redone = context_.decisions.redone;
  sent_decisions_.shown_causes = context_.decisions.shown_causes;
  sent_decisions_.last_line = context_.decisions.last_line;
  sent_decisions_.printed_bytes = context_.decisions.printed_bytes;
  Orders::Standing urgent = without_holders(standing);
  if (urgent == sent_ && context_.decisions == sent_decisions_ && permits == sent_permits_) {
    return false;
  }
  sent_ = std::move(urgent);
  sent_decisions_ = context_.decisions;
  sent_permits_ = std::move(permits);
  return true;
}

Orders OrderSender::draft(const Orders::Standing& standing,
                          const std::vector<Orders::Limits>& limits,
                          const std::map<MachineId, Report>& reports) const {
  Orders orders{standing, limits, context_.decisions, {}, pod_summaries_.own().spread.slowest};
  orders.longest_silence = longest_silence_in(context_, view_, ring_);
  for (const auto& [id, report] : reports) {
    orders.has_an_idle_seat |= report.has_an_idle_seat;
    orders.has_a_second_try |= report.has_a_second_try;
  }
  return orders;
}

// Repeats would only pile up behind a link that has yet to wake.
void OrderSender::serve_ring(const Orders& orders, bool is_changed,
                             const std::map<MachineId, Report>& reports) {
  for (const Member& machine : machines_) {
    if (!ring_.includes(machine.id)) continue;
    Served& served = served_[machine.id];
    const auto report = reports.find(machine.id);
    if (report == reports.end()) {
      if (served.calling.allows(context_.now, repeat_gap(view_)))
        context_.post.send(machine, ViewNews{pod_, view_});
      continue;
    }
    if (served.beats == report->second.beats && !is_changed) continue;
    served.beats = report->second.beats;
    Orders own = orders;
    for (Stock& stock : own.standing.stock) {
      std::erase_if(stock.holders,
                    [&](const auto& one) { return !served.duties.contains(one.first); });
    }
    own.answers = report->second.sent_at;
    if (!is_changed && served.sharing_board.allows(context_.now, kGapBetweenBoards))
      own.summaries = pod_summaries_.for_the_ring();
    context_.post.send(machine, std::move(own));
  }
}

void OrderSender::send(const Orders::Standing& standing, const std::vector<Orders::Limits>& limits,
                       const std::map<MachineId, Report>& reports) {
  const bool changed = is_news(standing, limits);
  const bool is_due = heartbeat_.allows(context_.now, kHeartbeat) || changed;
  if (!is_due && !has_ring(view_)) return;
  const Orders orders = draft(standing, limits, reports);
  // The deputies come first, as they take a delay for a crash.
  if (is_due) serve_the_rest(orders, changed, reports);
  serve_ring(orders, changed, reports);
}

void OrderSender::serve_the_rest(Orders orders, bool changed,
                                 const std::map<MachineId, Report>& reports) {
  const Orders::Standing& standing = orders.standing;
  if (sharing_board_.allows(context_.now, kGapBetweenBoards))
    orders.summaries = pod_summaries_.for_members();
  const bool is_repeat =
      !changed && orders.summaries.empty() && standing.all_running && standing.copies_whole;
  ++beats_;
  for (std::size_t place = 0; place < machines_.size(); ++place) {
    if (is_repeat && place > kDeputies && (place + beats_) % kBeatsBetweenRepeats != 0) continue;
    const Member& machine = machines_[place];
    if (ring_.includes(machine.id)) continue;
    if (!reports.contains(machine.id)) context_.post.send(machine, ViewNews{pod_, view_});
    context_.post.send(machine, orders);
  }
  for (const Member& former : former_members(view_)) {
    const bool matters = !standing.dismissed || reports.contains(former.id);
    if (matters && !context_.post.is_gone(former.id)) context_.post.send(former, orders);
  }
}

}  // namespace polder
