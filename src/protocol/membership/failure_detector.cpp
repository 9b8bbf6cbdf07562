#include "protocol/membership/failure_detector.hpp"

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

FailureDetector::FailureDetector(Context& context, Pod pod)
    : context_(context),
      pod_(pod),
      machines_(machines_of(context.roster->view(pod))),
      began_(context.now) {
  const bool leads = machines_.front().id == context.self.id;
  watched_ =
      leads ? std::vector(machines_.begin() + 1, machines_.end()) : std::vector{machines_.front()};
}

Duration FailureDetector::silence(const Member& member) const {
  const std::optional<Time> heard = context_.post.last_heard(member.id);
  if (heard) return context_.now - std::max(*heard, began_);
  const bool starting = context_.roster->view(pod_).number == ViewNumber{};
  const Duration grace = std::min(kStartUpGrace, context_.settings.cut_off / 4);
  return context_.now - began_ - (starting ? grace : context_.settings.dead_after);
}

Duration FailureDetector::suspicious_silence() const {
  return context_.settings.dead_after - kTrial - kPatience;
}

bool FailureDetector::is_at_ease() const {
  return cases_.empty() && std::ranges::all_of(watched_, [&](const Member& member) {
           return silence(member) + kTurnAtEase < suspicious_silence();
         });
}

std::vector<Member> FailureDetector::think() {
  std::vector<Member> convicted;
  for (const Member& member : watched_) {
    if (!context_.post.is_gone(member.id) && silence(member) < suspicious_silence()) {
      cases_.erase(member.id);
    } else if (convicts(member)) {
      convicted.push_back(member);
    }
  }
  return convicted;
}

std::vector<Member> FailureDetector::witnesses(const Member& suspect) const {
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
  add_from(machines_, kWitnessesFromEachPod);
  add_from(context_.roster->view(context_.roster->next(pod_)).seats, kWitnessesFromEachPod);
  return chosen;
}

bool FailureDetector::convicts(const Member& suspect) {
  Case& trial = cases_[suspect.id];
  const std::vector<Member> asked = witnesses(suspect);
  if (trial.probing.allows(context_.now, kHeartbeat)) {
    context_.post.ask(suspect, Pulse{});
    for (const Member& witness : asked) context_.post.send(witness, Probe{suspect});
  }
  const bool is_confirmed = trial.confirmed && context_.now - *trial.confirmed <= kLapse;
  return (is_confirmed || asked.empty()) &&
         (context_.post.is_gone(suspect.id) || silence(suspect) >= context_.settings.dead_after);
}

void FailureDetector::confirm(const AlsoSilent& word) {
  const auto found = cases_.find(word.suspect);
  if (found != cases_.end()) found->second.confirmed = context_.now;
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
