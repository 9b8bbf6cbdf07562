#include "protocol/membership/link_judge.hpp"

#include <fmt/core.h>

#include <ranges>

#include "protocol/membership/failure_detector.hpp"

namespace polder {
namespace {

// More than a jumbo frame.
constexpr std::size_t kSoundingBytes = 10'000;
constexpr Duration kSoundingGap = 1s;
constexpr Duration kDisputeGap = 250ms;

// A step lane that has choked on a frame is dialled again within this.
constexpr Duration kWordLapses = 3s;

constexpr Duration kLongestEcho = 1500ms;
constexpr Duration kFirstRedialGap = 5s;
constexpr Duration kRedialsLapse = 2min;

// A machine that has won one case, and soon has another, is the likelier cause of both.
constexpr Duration kVerdictLapses = 5min;

}  // namespace

// After a cut has healed, old connections come back later than the witnesses' new ones.
Duration LinkJudge::length_of_a_trial() const { return kWordLapses + context_.settings.dead_after; }

const Member* LinkJudge::seated(MachineId id) const {
  const std::optional<Pod> pod = context_.roster ? context_.roster->pod_of(id) : std::nullopt;
  if (!pod) return nullptr;
  const std::vector<Member>& seats = context_.roster->view(*pod).seats;
  const auto found = std::ranges::find(seats, id, &Member::id);
  return found == seats.end() ? nullptr : &*found;
}

void LinkJudge::receive(const Contact& from, const LinkWord& word) {
  std::visit([&](const auto& body) { receive(from, body); }, word.body);
}

void LinkJudge::receive(const Contact& from, const Sounding& sounding) {
  if (sounding.wants_redial) return redial(from);
  const Lane lane = sounding.ballast.empty() ? Lane::kStep : Lane::kBulk;
  if (!sounding.is_echo)
    return context_.post.send(from, LinkWord{Sounding{true, sounding.ballast}}, lane);
  if (const auto found = sounded_.find(from.id); found != sounded_.end() && lane == Lane::kBulk)
    found->second.unechoed_since = context_.now;
  const auto found = cases_.find(from.id);
  if (found == cases_.end()) return;
  Case& trial = found->second;
  if (lane == Lane::kStep) trial.has_step_echo = true;
  if (lane == Lane::kBulk && !trial.first_bulk_echo) trial.first_bulk_echo = context_.now;
  if (!trial.first_bulk_echo || !trial.has_step_echo) return;
  cases_.erase(found);
  if (seated(context_.self.id)) sickness_.clear();
}

void LinkJudge::redial(const Endpoint& peer) {
  Redials& earlier = redials_[peer.id];
  if (earlier.gap > Duration() && context_.now < earlier.last + earlier.gap) return;
  const bool is_first = earlier.gap == Duration();
  earlier = {context_.now, is_first ? kFirstRedialGap : 2 * earlier.gap};
  context_.emit(effect::Redial{peer.address, !is_first});
  context_.post.send(Contact(peer), LinkWord{Sounding{.wants_redial = true}}, Lane::kBulk);
}

void LinkJudge::receive(const Contact& from, const Dispute& dispute) {
  if (dispute.to.id != context_.self.id) return context_.post.send(dispute.to, LinkWord{dispute});
  if (dispute.is_answer && !cases_.contains(dispute.from.id)) return;
  Case& trial = cases_.try_emplace(dispute.from.id, Case{dispute.from, context_.now}).first->second;
  if (!is_bridged(trial)) trial.first_word = context_.now;
  trial.last_word = context_.now;
  trial.blame = dispute.blame;
  trial.witnesses.try_emplace(from.id, from);
  if (dispute.loser && !trial.loser) note_verdict(trial, *dispute.loser);
  if (!dispute.is_answer) send_dispute(from, trial, true);
}

void LinkJudge::receive(const Contact&, const Ruling& ruling) {
  ruling_ = {ruling, context_.now};
  context_.stirred = true;
}

bool LinkJudge::is_bridged(const Case& trial) const {
  return trial.first_word && context_.now - trial.last_word < kWordLapses;
}

// A peer that no witness reaches is left to the rules for silence.
bool LinkJudge::has_lapsed(const Case& trial) const {
  if (!trial.is_own) return !is_bridged(trial);
  if (context_.post.waits().has_flow(Contact(trial.peer))) return true;  // it is only slow
  return !seated(trial.peer.id) || !seated(context_.self.id) ||
         context_.now - trial.renewed > kWordLapses ||
         (!is_bridged(trial) &&
          context_.now - trial.opened > kWordLapses + wake_time(context_.settings));
}

void LinkJudge::think(const std::vector<MachineId>& troubles, bool is_empty_handed) {
  is_empty_handed_ = is_empty_handed;
  const Time now = context_.now;
  std::erase_if(sounded_, [&](const auto& one) { return now - one.second.asked > kWordLapses; });
  std::erase_if(past_verdicts_, [&](const auto& one) { return now - one.second > kVerdictLapses; });
  std::erase_if(redials_, [&](const auto& one) { return now - one.second.last > kRedialsLapse; });
  std::erase_if(cases_, [&](const auto& one) {
    const Case& trial = one.second;
    // Its trouble has passed, but other links may have been waiting for their turn.
    if (trial.is_own && is_bridged(trial) && now - trial.renewed > kWordLapses)
      next_case_by_ = now + 2 * kSoundingGap;
    return has_lapsed(trial);
  });
  open_next_case(troubles);
  for (auto& [peer, trial] : cases_) {
    if (std::ranges::count(troubles, peer) > 0) trial.renewed = now;
    sound(trial.peer);
    sound_step_lane(trial);
    for (const auto& [id, witness] : trial.witnesses) sound(witness);
    if (trial.is_own && now - trial.opened > kSoundingGap / 2) plead(trial);
  }
}

// One at a time and in turn, so that an overloaded pod gets little more to do.
void LinkJudge::open_next_case(const std::vector<MachineId>& troubles) {
  if (!context_.settings.protect || context_.settings.lone || !seated(context_.self.id) ||
      std::ranges::any_of(cases_ | std::views::values, &Case::is_own))
    return;
  std::set<MachineId> peers;
  for (const MachineId id : troubles) {
    if (seated(id) && !context_.post.is_gone(id)) peers.insert(id);
  }
  if (peers.empty() || !opening_.allows(context_.now, kSoundingGap)) return;
  const auto next = peers.upper_bound(last_tried_);
  last_tried_ = next == peers.end() ? *peers.begin() : *next;
  Case& trial =
      cases_.try_emplace(last_tried_, Case{*seated(last_tried_), context_.now}).first->second;
  trial.is_own = true;
}

void LinkJudge::sound(const Contact& machine) {
  const auto [entry, is_new] =
      sounded_.try_emplace(machine.id, Sounded{context_.now, context_.now});
  Sounded& sounded = entry->second;
  // Its echo may be queued behind a save.
  if (context_.post.waits().has_flow(machine)) sounded.unechoed_since = context_.now;
  if (!is_new && context_.now - sounded.asked < kSoundingGap) return;
  sounded.asked = context_.now;
  context_.post.send(machine, LinkWord{Sounding{false, std::string(kSoundingBytes, '\0')}},
                     Lane::kBulk);
}

void LinkJudge::sound_step_lane(Case& trial) {
  if (trial.has_step_echo) return;
  if (trial.sounding_steps.allows(context_.now, kSoundingGap))
    context_.post.send(trial.peer, LinkWord{Sounding{}});
  if (trial.first_bulk_echo && context_.now - *trial.first_bulk_echo > kLongestEcho)
    redial(Contact(trial.peer));
}

void LinkJudge::plead(Case& trial) {
  if (!trial.disputing.allows(context_.now, kDisputeGap)) return;
  const Roster& roster = *context_.roster;
  const Pod own = *roster.pod_of(context_.self.id);
  if (!roster.has(roster.next(own))) return;  // it has yet to take its seat
  for (const Member& witness : witnesses(context_, own, trial.peer))
    trial.witnesses.try_emplace(witness.id, witness);
  const bool is_proven = is_bridged(trial) && trial.renewed == context_.now &&
                         trial.last_word - *trial.first_word >= length_of_a_trial();
  if (is_proven && !trial.loser) note_verdict(trial, choose_loser(trial));
  for (const auto& [id, witness] : trial.witnesses) send_dispute(witness, trial, false);
  if (!trial.loser) return;

  const Pod pod = *roster.pod_of(*trial.loser);
  const MachineId winner = trial.loser == trial.peer.id ? context_.self.id : trial.peer.id;
  const std::vector<Member> officers = machines_by_office(roster.view(pod));
  for (const Member& officer : officers | std::views::take(1 + kDeputies))
    context_.post.send(officer, LinkWord{Ruling{*trial.loser, winner, reason_for(trial)}});
  context_.directory.doubt(pod);
}

void LinkJudge::send_dispute(const Contact& witness, const Case& trial, bool is_answer) {
  context_.post.send(
      witness, LinkWord{Dispute{context_.self, trial.peer, is_answer, own_blame(), trial.loser}});
}

// A witness that says nothing at all may be dead, and tells nothing of this machine.
Blame LinkJudge::own_blame() const {
  std::set<std::string> addresses;
  for (const auto& [address, time] : past_verdicts_) addresses.insert(address);
  for (const auto& [peer, trial] : cases_) {
    if (!is_bridged(trial)) continue;
    addresses.insert(trial.peer.address);
    for (const auto& [id, witness] : trial.witnesses) {
      const auto sounded = sounded_.find(id);
      if (sounded != sounded_.end() && context_.post.heard_within(id, kWordLapses) &&
          context_.now - sounded->second.unechoed_since > 2 * kSoundingGap)
        addresses.insert(witness.address);
    }
  }
  return {static_cast<std::uint32_t>(addresses.size()), is_empty_handed_};
}

// Both ends choose alike. Among equals, the one that its pod misses least.
MachineId LinkJudge::choose_loser(const Case& trial) const {
  const auto rank = [&](MachineId id, Blame blame) {
    const Pod pod = *context_.roster->pod_of(id);
    const std::vector<Member> machines = machines_by_office(context_.roster->view(pod));
    return std::tuple(blame, count_domains(machines) >= kDomains,
                      std::ranges::find(machines, id, &Member::id) - machines.begin(), pod, id);
  };
  return std::get<MachineId>(
      std::max(rank(context_.self.id, own_blame()), rank(trial.peer.id, trial.blame)));
}

void LinkJudge::note_verdict(Case& trial, MachineId loser) {
  if (loser != context_.self.id && loser != trial.peer.id) return;
  trial.loser = loser;
  past_verdicts_[trial.peer.address] = context_.now;
  if (loser == context_.self.id) sickness_ = reason_for(trial);
}

std::string LinkJudge::reason_for(const Case& trial) const {
  const bool has_lost = trial.loser == context_.self.id;
  const Blame blame = has_lost ? own_blame() : trial.blame;
  return fmt::format("its link to {} {}", has_lost ? trial.peer.name : context_.self.name,
                     blame.broken_links > 1
                         ? "loses large packets or all, and so do others. Check its MTU"
                         : "loses large packets or all, while others reach both");
}

bool LinkJudge::is_mending() const {
  if (context_.now < next_case_by_) return true;
  return std::ranges::any_of(cases_ | std::views::values, [&](const Case& trial) {
    return is_bridged(trial) &&
           context_.now - *trial.first_word < length_of_a_trial() + context_.settings.cut_off;
  });
}

std::optional<Change> LinkJudge::remedy(Pod pod) const {
  if (!ruling_ || context_.now - ruling_->second > kWordLapses) return std::nullopt;
  const auto& [loser, winner, reason] = ruling_->first;
  const bool has_winner_left = context_.roster->pod_of(winner) && !seated(winner);
  if (!seated(loser) || context_.roster->pod_of(loser) != pod || loser == context_.self.id ||
      has_winner_left)
    return std::nullopt;
  return Change{.evicted = {*seated(loser)},
                .fault = fmt::format("{} gives way: {}", seated(loser)->name, reason)};
}

}  // namespace polder
