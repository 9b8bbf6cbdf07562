#include "protocol/observations/cause_collector.hpp"

#include "protocol/leaders/pod_tree.hpp"

namespace polder {

CauseCollector::CauseCollector(Context& context, Pod pod)
    : context_(context), pod_(pod), view_(context.roster->view(pod).number) {
  for (const Seat seat : context.seating.seats(pod)) {
    const Member& occupant = context.roster->occupant(seat);
    if (!includes(occupants_, occupant.id)) occupants_.push_back(occupant);
  }
}

void CauseCollector::take(const cause::PollPods& poll) {
  for (const Pod child : tree_neighbours(pod_, context_.settings.shape)) {
    if (child < pod_) continue;
    cause::PollPods branch = poll;
    std::erase_if(branch.wants, [&](const auto& one) { return !is_in_branch(one.first, child); });
    send_cause(context_, context_.roster->leader(child), {std::move(branch)});
    if (poll.is_overdue) context_.post.waits().doubt(context_.roster->leader(child).id);
  }
  for (const MachineId machine : silent_) {
    if (poll.is_overdue) context_.post.waits().doubt(machine);
  }
  if (!poll.wants.contains(pod_)) return;
  if (poll.wants.at(pod_) == answered_at_length_) {
    send_cause(context_, context_.self, {cause::WasSent{pod_, poll.wants.at(pod_)}});
    return;
  }

  want_ = poll.wants.at(pod_);
  const std::uint64_t from = want_.from;
  const std::size_t share = 1 + context_.settings.observed_part_bytes / occupants_.size();
  const bool is_new = silent_.empty();
  for (const Member& machine : occupants_) {
    // A new root asks for what the last one had.
    if (!answers_.contains(machine.id) || answers_.at(machine.id).causes.from > from)
      answers_[machine.id] = {context_.directory.origin(pod_).position, {from, from}};
    PodCauses& known = answers_.at(machine.id).causes;
    known.drop_before(from);
    if (is_new) silent_.insert(machine.id);
    const std::size_t room = share - std::min(share, known.bytes());
    if (silent_.contains(machine.id))
      send_cause(context_, machine, {cause::PollSeats{view_, known.until, room}});
  }
}

void CauseCollector::take(const Contact& from, const cause::OfSeats& answer) {
  if (answer.view != view_ || !answers_.contains(from.id)) return;
  answers_.at(from.id).extend(answer.fresh);
  if (silent_.erase(from.id) == 0 || !silent_.empty()) return;
  cause::Fresh all{answers_.begin()->second.reached, {0, ~std::uint64_t{0}}, true};
  for (const auto& [id, fresh] : answers_) {
    if (fresh.reached.ordinal() < all.reached.ordinal()) all.reached = fresh.reached;
    all.causes.from = std::max(all.causes.from, fresh.causes.from);
    all.causes.until = std::min(all.causes.until, fresh.causes.until);
  }
  for (const auto& [id, fresh] : answers_) {
    if (fresh.causes.until == all.causes.until) all.has_more &= fresh.has_more;
    for (const auto& [ordinal, at] :
         fresh.causes.part(all.causes.from, all.causes.until).observed) {
      all.causes.observed[ordinal].position = at.position;
      all.causes.observed[ordinal].values.append(at.values);
    }
  }
  if (all.causes.bytes() > context_.settings.observed_part_bytes / 4) answered_at_length_ = want_;
  send_cause(context_, context_.self, {cause::OfPod{pod_, std::move(all)}});
}

void CauseCollector::take(const Contact& from, const cause::Await& await) {
  if (await.pod != pod_) return;
  waiters_[from.id] = {from, await.until, context_.now};
  think();
}

void CauseCollector::take(const cause::Synced& synced) {
  std::erase_if(waiters_, [&](const auto& one) {
    if (one.second.until > synced.until) return false;
    if (one.first != context_.self.id) send_cause(context_, one.second.machine, {synced});
    return true;
  });
  think();
}

void CauseCollector::think() {
  std::erase_if(waiters_,
                [&](const auto& one) { return context_.now - one.second.heard > kWaiterGone; });
  std::optional<std::uint64_t> least;
  for (const auto& [id, waiter] : waiters_)
    least = std::min(least.value_or(waiter.until), waiter.until);
  if (std::exchange(awaited_, least) != least) asking_.note_answer();
  if (least && asking_.is_due(context_.now))
    context_.post.ask(context_.roster->leader(Pod{0}),
                      CauseMessage{cause::Await{pod_, *least, true}});
}

void CauseCollector::pass_up(CauseMessage answer) {
  const Pod parent = tree_neighbours(pod_, context_.settings.shape).front();
  send_cause(context_, context_.roster->leader(parent), std::move(answer));
}

}  // namespace polder
