#include "protocol/membership/failure_detector.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace polder {
namespace {

// A probe or a confirmation that is not repeated lapses after this.
constexpr Duration kLapse = 4 * kHeartbeat;

// Machines hear of the plan at different times, and then all dial at once.
constexpr Duration kStartUpGrace = 10s;
constexpr int kWakeTimesAtStartUp = 3;

// Hosts that are short of cores are busiest while all of a pod's workers start. An eviction would
// only start them again.
constexpr Duration kLeniencyAtStart = 2s;

// A report that is just due would otherwise convict a machine sooner than its guardians could.
constexpr Duration kGraceForAReport = 200ms;

// Guardians notice one crash of several machines up to a pulse apart. One view serves all.
constexpr Duration kLongestGathering = 200ms;

// A leader that misses more reports than this, of which no guardian knows, has most likely fallen
// behind. Trials would put it further behind, so they wait.
constexpr int kMostLateReports = 2;
constexpr Duration kSelfDoubt = 3s;

// A link counts as awake for two of these after a message.
constexpr Duration kKeepAwake = 10s;

constexpr std::size_t kWitnessesFromEachPod = 2;

}  // namespace

// The first few of this pod and the next may be lost along with the suspect. So those that do not
// answer are not counted, and one lies outside the suspect's domain.
std::vector<Member> witnesses(const Context& context, Pod pod, const Member& suspect) {
  const Settings& settings = context.settings;
  const auto answers = [&](const Member& member) {
    return context.post.unanswered(member.id) < std::max(settings.dead_after, wake_time(settings));
  };
  const auto is_apart = [&](const Member& member) { return member.domain != suspect.domain; };
  std::vector<Member> chosen;
  const auto add_from = [&](const std::vector<Member>& members, std::size_t most, auto suits) {
    for (const Member& member : members) {
      if (most == 0) return;
      if (member.id == suspect.id || member.id == context.self.id || !suits(member) ||
          context.post.is_gone(member.id) || includes(chosen, member.id)) {
        continue;
      }
      chosen.push_back(member);
      if (answers(member)) --most;
    }
  };
  const auto anybody = [](const Member&) { return true; };
  const std::vector<Member> machines = machines_by_office(context.roster->view(pod));
  const std::vector<Member>& next = context.roster->view(context.roster->next(pod)).seats;
  add_from(machines, kWitnessesFromEachPod, anybody);
  add_from(next, kWitnessesFromEachPod, anybody);
  if (std::ranges::none_of(chosen, is_apart)) add_from(machines, 1, is_apart);
  return chosen;
}

FailureDetector::FailureDetector(Context& context, Pod pod, const Ring& ring)
    : context_(context),
      pod_(pod),
      ring_(ring),
      machines_(machines_by_office(context.roster->view(pod))),
      began_(context.now) {
  const std::size_t place =
      std::ranges::find(machines_, context.self.id, &Member::id) - machines_.begin();
  leads_ = place == 0;
  watched_ =
      leads_ ? std::vector(machines_.begin() + 1, machines_.end()) : std::vector{machines_.front()};
  // The leader's lease allows for the slack of a report, and its answer may be as old again.
  if (place > kDeputies && place < machines_.size())
    reserve_ = wake_time(context.settings) + kHeartbeat * place + 2 * ring.slack(context.self.id);
}

Duration FailureDetector::grace_for_first_word() const {
  const Settings& settings = context_.settings;
  if (context_.roster->view(pod_).number > ViewNumber{})
    return std::max(settings.dead_after, wake_time(settings));
  return std::max(std::min(kStartUpGrace, settings.cut_off / 4),
                  kWakeTimesAtStartUp * wake_time(settings));
}

bool FailureDetector::has_tip(MachineId id) const {
  const auto tip = tips_.find(id);
  return tip != tips_.end() && tip->second > context_.post.last_heard(id).value_or(Time());
}

// After a tip, the ward has a heartbeat in which to answer before it is a suspect.
Time FailureDetector::silent_since_by(Time tip) const {
  return tip + kHeartbeat - suspicious_silence(context_.settings);
}

Duration FailureDetector::silence(const Member& member) const {
  const std::optional<Time> heard = context_.post.last_heard(member.id);
  const bool is_awake = heard && *heard + 2 * kKeepAwake > began_;
  const Time since = is_awake ? std::max(*heard, began_) : began_ + grace_for_first_word();
  Time due = since + ring_.slack(member.id) + (ring_.includes(member.id) ? kGraceForAReport : 0s);
  if (const auto tip = tips_.find(member.id); tip != tips_.end() && tip->second > since)
    due = std::clamp(silent_since_by(tip->second), since, due);
  return context_.now - due - reserve_ - leniency_;
}

bool FailureDetector::is_suspect(const Member& member) const {
  return silence(member) >= suspicious_silence(context_.settings) ||
         (context_.post.is_gone(member.id) && reserve_ == Duration::zero());
}

// The deputies are the first witnesses, and one of them may be the next leader.
void FailureDetector::keep_links_awake() {
  if (!keeping_awake_.allows(context_.now, kKeepAwake)) return;
  for (const Member& deputy : machines_ | std::views::drop(1) | std::views::take(kDeputies)) {
    if (deputy.id != context_.self.id) context_.post.send(deputy, Pulse{});
  }
}

bool FailureDetector::is_at_ease() const {
  return cases_.empty() && std::ranges::all_of(watched_, [&](const Member& member) {
           return silence(member) + kTurnAtEase < suspicious_silence(context_.settings);
         });
}

std::vector<Member> FailureDetector::think(bool is_starting) {
  const PodView& view = context_.roster->view(pod_);
  const bool is_starved = context_.now < context_.starved_until;
  leniency_ = is_starting && has_ring(view) && is_starved ? kLeniencyAtStart : 0s;
  keep_links_awake();
  const auto is_only_late = [&](const Member& member) {
    return ring_.includes(member.id) && !has_tip(member.id) && !context_.post.is_gone(member.id) &&
           is_suspect(member) && silence(member) < kSelfDoubt;
  };
  const bool doubts_itself = std::ranges::count_if(watched_, is_only_late) > kMostLateReports;
  std::vector<Member> convicted;
  for (const Member& member : watched_) {
    if (doubts_itself && is_only_late(member)) {
      cases_.erase(member.id);
    } else if (!is_suspect(member)) {
      acquit(member);
    } else if (convicts(member, silence(member))) {
      convicted.push_back(member);
    }
  }
  if (!leads_) {
    const std::vector<Member> companions = try_companions();
    if (!convicted.empty()) convicted.insert(convicted.end(), companions.begin(), companions.end());
  }
  const bool are_more_to_come =
      has_ring(view) && !convicted.empty() && convicted.size() < cases_.size();
  if (are_more_to_come && gathering_.held(context_.now, true) < kLongestGathering) return {};
  if (convicted.empty()) gathering_ = {};
  return convicted;
}

// While the leader is a suspect, a deputy also tries those of whom it has had tips. They may go
// only along with the leader, whose lease theirs cannot outlast.
std::vector<Member> FailureDetector::try_companions() {
  std::vector<Member> convicted;
  for (const auto& [id, tip] : tips_) {
    const Member& ward = *std::ranges::find(machines_, id, &Member::id);
    const std::optional<Time> heard = context_.post.last_heard(id);
    const bool is_unanswered = has_tip(id) && heard && tip - *heard < 2 * kKeepAwake;
    if (!is_unanswered || !cases_.contains(machines_.front().id)) {
      cases_.erase(id);
    } else if (convicts(ward, context_.now - std::max(*heard, silent_since_by(tip)) - leniency_)) {
      convicted.push_back(ward);
    }
  }
  return convicted;
}

std::vector<Member> FailureDetector::suspects() const {
  std::vector<Member> suspects;
  std::ranges::copy_if(machines_, std::back_inserter(suspects),
                       [&](const Member& member) { return cases_.contains(member.id); });
  return suspects;
}

bool FailureDetector::convicts(const Member& suspect, Duration silent_for) {
  Case& trial = cases_[suspect.id];
  trial.heard = context_.post.last_heard(suspect.id);
  const std::vector<Member> asked = witnesses(context_, pod_, suspect);
  if (trial.probing.allows(context_.now, kHeartbeat)) {
    context_.post.ask(suspect, Pulse{});
    for (const Member& witness : asked) context_.post.ask(witness, Probe{suspect});
  }
  const bool is_confirmed = trial.confirmed && context_.now - *trial.confirmed <= kLapse;
  return (is_confirmed || asked.empty()) &&
         (context_.post.is_gone(suspect.id) || silent_for >= context_.settings.dead_after);
}

// In a large fleet, near misses tell how much room the limit has.
void FailureDetector::acquit(const Member& member) {
  const auto closed = cases_.extract(member.id);
  if (!closed || !closed.mapped().heard || !has_ring(context_.roster->view(pod_))) return;
  const std::int64_t silent_ms = (context_.now - *closed.mapped().heard) / 1ms;
  context_.emit(effect::Note{"silence",
                             fmt::format("{} was silent for {} ms", member.name, silent_ms),
                             pod_,
                             {{"silent_ms", silent_ms}}});
}

void FailureDetector::confirm(const AlsoSilent& word) {
  const auto found = cases_.find(word.suspect);
  if (found != cases_.end()) found->second.confirmed = context_.now;
}

void FailureDetector::look_into(const Overdue& tip) {
  const auto ward = std::ranges::find(machines_, tip.ward, &Member::id);
  if (ward == machines_.end() || ward == machines_.begin()) return;
  // The leader's witnesses are the deputies. A deputy's may all have cold links to the ward.
  if (!leads_) confirm({tip.ward});
  if (!has_tip(tip.ward)) tips_[tip.ward] = context_.now;
  context_.post.ask(*ward, Pulse{});
}

void Witness::receive(const Contact& accuser, const Probe& probe) {
  // Silence on a link that is still waking says nothing.
  const bool is_awake = context_.post.heard_within(probe.suspect.id, 2 * kKeepAwake);
  const Duration trial = is_awake ? kTrial : std::max(kTrial, wake_time(context_.settings));
  const Errand fresh{accuser, probe.suspect, context_.now + trial};
  errands_.try_emplace({accuser.id, probe.suspect.id}, fresh).first->second.renewed = context_.now;
}

void Witness::think() {
  std::erase_if(errands_,
                [&](const auto& entry) { return context_.now - entry.second.renewed > kLapse; });
  // The leader of a ring may be a suspect only because it has too many messages.
  const bool has_rings = context_.seating.machine_count(Pod{0}) > kLargestPodWithoutRing;
  const Duration gap = has_rings ? 3 * kPatience : kPatience;
  for (auto& [key, errand] : errands_) {
    const MachineId suspect = errand.suspect.id;
    if (errand.asking.allows(context_.now, gap)) context_.post.ask(errand.suspect, Pulse{});
    const bool silent = context_.now >= errand.due && !context_.post.heard_within(suspect, kTrial);
    if ((silent || context_.post.is_gone(suspect)) &&
        errand.answering.allows(context_.now, kHeartbeat)) {
      context_.post.send(errand.accuser, AlsoSilent{suspect});
    }
  }
}

}  // namespace polder
