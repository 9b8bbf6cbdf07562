#include "check/ledger.hpp"

#include "check/violation.hpp"
#include "model/codec.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::sim {
namespace {

constexpr Duration kPollEvery = 30ms;
constexpr Duration kLatestNews = 600ms;  // that the store brings while it is up

}  // namespace

std::vector<Agent*> Ledger::members(Pod pod) const {
  std::vector<Agent*> members;
  for (const Member& member : machines_of(view(pod))) members.push_back(&world_.agent(member.id));
  return members;
}

std::optional<Pod> Ledger::pod_of(const Agent& agent) const {
  for (std::size_t pod = 0; pod < views_.size(); ++pod) {
    const PodView& view = views_[pod];
    if (includes(view.seats, agent.member().id) || view.leaving == agent.member()) {
      return static_cast<Pod>(pod);
    }
  }
  return std::nullopt;
}

bool Ledger::is_whole(Pod pod, std::size_t domains) const {
  if (!was_hurt(pod)) return true;
  const std::vector<Agent*> agents = members(pod);
  if (!std::ranges::all_of(agents, &Agent::is_sound) || count_domains(view(pod).seats) < domains) {
    return false;
  }
  const Status status = agents.front()->status();
  return !status.pods.empty() && status.pods[index(pod)].view.number == view(pod).number &&
         status.pods[index(pod)].is_protected;
}

bool Ledger::was_spare_at_finish(const Agent& agent) const {
  const auto recruited = recruited_at_.find(&agent);
  return !pod_of(agent) || (finished_at_ && recruited != recruited_at_.end() &&
                            recruited->second + kLatestNews >= *finished_at_);
}

bool Ledger::was_hurt(Pod pod) const {
  const auto was_struck = [](const Agent* agent) { return agent->struck_at.has_value(); };
  return hurt_.contains(pod) || std::ranges::any_of(ever_seated_.at(pod), was_struck);
}

void Ledger::on_run() {
  plan_.reset();
  views_.clear();
  ever_seated_.clear();
  hurt_.clear();
  swapped_.clear();
  farewells_.clear();
  is_over_ = false;
  finished_at_.reset();
}

void Ledger::on_effect(Agent& agent, Effect& effect) {
  if (const auto* exit = std::get_if<effect::Exit>(&effect); exit && exit->ending) {
    farewells_.push_back({&agent, *exit->ending});
    is_over_ = is_over_ || exit->ending->outcome != Outcome::kUnknown;
  } else if (const auto* note = std::get_if<effect::Note>(&effect)) {
    if (!finished_at_ && note->kind == "finish") finished_at_ = world_.clock.now();
    next_poll_[agent.member().id] = {};
  }
}

void Ledger::on_turn(Agent& agent) {
  const auto due = next_poll_.find(agent.member().id);
  if (due == next_poll_.end() || world_.clock.now() < due->second) return;
  due->second = world_.clock.now() + kPollEvery;
  const Status status = agent.status();
  if (!status.pod) return;
  for (const auto& listener : listeners) listener(agent, status);
}

void Ledger::on_commit(const StoreEntry& entry) {
  if (entry.key == keys::kPlan) {
    plan_ = decode<Plan>(entry.value);
    for (auto& [pod, opening] : std::exchange(openings_, {})) {
      plan_->views.push_back(std::move(opening.view));
      plan_->origins.push_back(std::move(opening.origin));
      plan_->origin_holders.merge(opening.origin_holders);
    }
    views_.resize(plan_->views.size());
    for (std::size_t pod = 0; pod < views_.size(); ++pod) {
      install(static_cast<Pod>(pod), plan_->views[pod]);
    }
  } else if (keys::is_opening(entry.key)) {
    openings_[keys::pod_in(entry.key)] = decode<Opening>(entry.value);
  } else if (keys::is_view(entry.key)) {
    install(keys::pod_in(entry.key), decode<PodView>(entry.value));
  } else if (entry.key == keys::kEnding) {
    is_over_ = true;
    if (!finished_at_ && decode<Ending>(entry.value).outcome == Outcome::kFinished) {
      finished_at_ = world_.clock.now();
    }
  }
}

void Ledger::install(Pod pod, const PodView& view) {
  for (const Member& member : view.seats) {
    if (view.number > ViewNumber{} && !includes(views_[index(pod)].seats, member.id)) {
      recruited_at_[&world_.agent(member.id)] = world_.clock.now();
    }
  }
  if (!view.swap.reason.empty()) {
    const Member& swapped =
        view.swap.is_of_the_lead ? leader_of(views_[index(pod)]) : *view.leaving;
    const Host& slow = world_.agent(swapped.id).host();
    require(slow.slowness > 1, "{} was swapped, although it is not slow: {}", swapped.name,
            view.swap.reason);
    swapped_.insert(pod);
  }
  views_[index(pod)] = view;
  for (const Agent* member : members(pod)) ever_seated_[pod].push_back(member);
}

}  // namespace polder::sim
