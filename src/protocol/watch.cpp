#include "protocol/watch.hpp"

#include <algorithm>

namespace polder {
namespace {

// How long a witness tries: more than a pause of 200 ms.
constexpr Duration kTrial = 250ms;

// A probe or a confirmation that is not repeated lapses after this.
constexpr Duration kLapse = 4 * kHeartbeat;

// A first link can take this long to come up, when a whole fleet dials at once.
constexpr Duration kStartUpGrace = 10s;

constexpr std::size_t kWitnessesFromEachPod = 2;

}  // namespace

Watch::Watch(Context& context, Pod pod)
    : context_(context),
      pod_(pod),
      machines_(machines_of(context.roster->view(pod))),
      began_(context.now) {
  const bool leads = machines_.front().id == context.self.id;
  watched_ =
      leads ? std::vector(machines_.begin() + 1, machines_.end()) : std::vector{machines_.front()};
}

Duration Watch::silence(const Member& member) const {
  const std::optional<Time> heard = context_.post.last_heard(member.id);
  if (heard) return context_.now - std::max(*heard, began_);
  const bool starting = context_.roster->view(pod_).number == ViewNumber{};
  const Duration grace = std::min(kStartUpGrace, context_.settings.cut_off / 4);
  return context_.now - began_ - (starting ? grace : context_.settings.dead_after);
}

std::vector<Member> Watch::think(const Orders::Standing* copies) {
  const Duration suspicious = context_.settings.dead_after - kTrial - kPatience;
  std::vector<Member> convicted;
  for (const Member& member : watched_) {
    if (!context_.post.is_gone(member.id) && silence(member) < suspicious) {
      cases_.erase(member.id);
    } else if (convicts(member, copies)) {
      convicted.push_back(member);
    }
  }
  return convicted;
}

// For each image that the suspect holds, the other machines of the view that hold it. A save that
// is not the base may not have been copied yet. Its partner then speaks for it: either the copy has
// come since, or the save does not count and will not be missed. That is not so while the pod
// restores its copies: a save from an earlier view may have counted, or may yet.
std::vector<std::vector<Member>> Watch::other_holders(const Member& suspect,
                                                      const Orders::Standing& copies) const {
  const bool is_restoring = copies.view > ViewNumber{} && !copies.copies_whole;
  std::vector<std::vector<Member>> found;
  for (const Stock& stock : copies.stock) {
    for (auto [seat, holders] : stock.holders) {
      if (!holders.contains(suspect.id)) continue;
      if (stock.save != copies.base && !is_restoring) {
        for (const Member& due : context_.roster->holders(seat)) holders.insert(due.id);
      }
      std::ranges::copy_if(machines_, std::back_inserter(found.emplace_back()),
                           [&, &ids = holders](const Member& m) {
                             return m.id != suspect.id && ids.contains(m.id);
                           });
    }
  }
  return found;
}

std::vector<Member> Watch::witnesses(const Member& suspect,
                                     const std::vector<std::vector<Member>>& holders) const {
  std::vector<Member> chosen;
  const auto add_from = [&](const std::vector<Member>& members, std::size_t most) {
    for (const Member& member : members) {
      if (most == 0) return;
      if (member.id == suspect.id || member.id == context_.self.id ||
          context_.post.is_gone(member.id) || includes(chosen, member.id)) {
        continue;
      }
      chosen.push_back(member);
      --most;
    }
  };
  for (const std::vector<Member>& others : holders) add_from(others, others.size());
  add_from(machines_, kWitnessesFromEachPod);
  add_from(context_.roster->view(context_.roster->next(pod_)).seats, kWitnessesFromEachPod);
  return chosen;
}

bool Watch::convicts(const Member& suspect, const Orders::Standing* copies) {
  Case& trial = cases_[suspect.id];
  const auto holders = other_holders(suspect, copies ? *copies : Orders::Standing{});
  const std::vector<Member> asked = witnesses(suspect, holders);
  if (trial.probing.allows(context_.now, kHeartbeat)) {
    context_.post.ask(suspect, Pulse{});
    for (const Member& witness : asked) context_.post.send(witness, Probe{suspect});
  }

  std::erase_if(trial.confirmations,
                [&](const auto& entry) { return context_.now - entry.second > kLapse; });
  if (trial.confirmations.empty() && !asked.empty()) return false;
  // What is known of the copies may be stale, so it is not allowed to run the job into its cut-off.
  if (context_.post.is_gone(suspect.id) || silence(suspect) > context_.settings.cut_off * 3 / 4)
    return true;
  const auto lives = [&](const Member& holder) {
    return holder.id == context_.self.id || trial.confirmations.contains(holder.id);
  };
  return copies != nullptr && silence(suspect) >= context_.settings.dead_after &&
         std::ranges::all_of(
             holders, [&](const auto& others) { return std::ranges::any_of(others, lives); });
}

void Watch::confirm(MachineId suspect, MachineId witness) {
  const auto found = cases_.find(suspect);
  if (found != cases_.end()) found->second.confirmations[witness] = context_.now;
}

void Witness::receive(const Contact& accuser, const Probe& probe) {
  const Errand fresh{accuser, probe.suspect, context_.now};
  errands_.try_emplace({accuser.id, probe.suspect.id}, fresh).first->second.renewed = context_.now;
}

void Witness::think() {
  std::erase_if(errands_,
                [&](const auto& entry) { return context_.now - entry.second.renewed > kLapse; });
  for (auto& [key, errand] : errands_) {
    const MachineId suspect = errand.suspect.id;
    if (errand.asking.allows(context_.now, kPatience)) context_.post.ask(errand.suspect, Pulse{});
    const bool silent =
        context_.now - errand.began >= kTrial && !context_.post.heard_within(suspect, kTrial);
    if ((silent || context_.post.is_gone(suspect)) &&
        errand.answering.allows(context_.now, kHeartbeat)) {
      context_.post.send(errand.accuser, AlsoSilent{suspect});
    }
  }
}

}  // namespace polder
