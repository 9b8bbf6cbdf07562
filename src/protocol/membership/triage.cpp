#include "protocol/membership/triage.hpp"

#include <fmt/core.h>

#include "protocol/membership/casualties.hpp"
#include "protocol/membership/quarantine.hpp"

namespace polder {
namespace {

constexpr Duration kLongestSearch = 3s;

// As a rule, machines meet a mistake in the job's input within this time of each other.
constexpr Duration kWaitForOtherErrors = 2s;

// So many in a short time condemn a machine. A user may well kill a worker once or twice.
std::size_t strikes_for(Symptom death) { return death == Symptom::kDeath ? 2 : 3; }

// How often one place is tried on a machine that the pod cannot do without.
std::uint32_t most_tries(Symptom symptom) {
  return symptom == Symptom::kBadDisk ? 1 : symptom == Symptom::kKill ? 5 : 2;
}

// The same at whatever places, for a crash that follows the clock or a race.
constexpr std::uint32_t kMostDeathsBetweenSaves = 5;

// An agent hears of a worker's position only at its rounds.
std::string describe(Rank rank, const Position& last_round, std::string_view fate) {
  const std::string in_pod =
      last_round.levels.size() == 1
          ? ""
          : fmt::format(" and {} of its pod", index(last_round.levels.back().superstep));
  return fmt::format("rank {}, in or just after superstep {} of the job{}, {}", index(rank),
                     index(last_round[kJobLevel].superstep), in_pod, fate);
}

}  // namespace

void Triage::enter_view() {
  const PodView& view = context_.roster->view(pod_);
  if (has_an_error() && view.fault.ends_with(finding_.value().what))
    context_.emit(effect::Note{"error", finding_.value().error.value().message, pod_});
  finding_.reset();
  searching_ = erring_ = {};
  is_error_shared_ = false;
  if (includes(view.seats, context_.self.id)) context_.sickness.clear();
  if (view.leaving == context_.self && !view.swap.reason.empty())
    context_.sickness = view.swap.reason;
}

void Triage::note_death(const input::WorkerEnded& ended, const Position& position,
                        const Save& base) {
  if (finding_) return;
  // A host that shuts down signals every process, and a program may catch that and exit.
  const Symptom symptom =
      ended.killed || context_.draining_since ? Symptom::kKill : Symptom::kDeath;
  const std::string what =
      describe(ended.rank, position,
               ended.success ? "left early: it exited before the job's last boundary" : ended.how);
  if (symptom == Symptom::kDeath && (ended.success || !context_.settings.protect))
    return fail_(ended.rank, {what});
  if (!context_.settings.protect)
    return context_.conclude(Outcome::kHalted, what + ", and protection is off");

  if (symptom == Symptom::kDeath) count_death(base);
  // Those at one place count however long it takes to get there.
  const std::uint64_t place = place_of(position);
  const std::size_t here = casualty_so_far(symptom, place).times[context_.self.address] + 1;
  const std::size_t strikes = std::max(here, strike(deaths_[symptom], context_.now));
  finding_ = {symptom, place, what, strikes >= strikes_for(symptom) || context_.was_sick,
              ended.rank};
}

void Triage::note_error(Rank rank, from_worker::Fail error, const std::string& summary,
                        const Position& position, const Save& base) {
  if (finding_) return;
  count_death(base);
  finding_ = {Symptom::kDeath, place_of(position), describe(rank, position, summary), true, rank,
              std::move(error)};
  context_.stirred = true;
}

void Triage::count_death(const Save& base) {
  if (deaths_since_base_.first != ordinal(base)) deaths_since_base_ = {ordinal(base), 0};
  ++deaths_since_base_.second;
}

// A mistake that all machines meet then ends the job with no rollback, and with no other message.
bool Triage::awaits_others() {
  return has_an_error() && erring_.held(context_.now, true) < kWaitForOtherErrors &&
         casualty_so_far(Symptom::kDeath, finding_.value().place).times.empty();
}

void Triage::note_hang(Rank rank, const Position& position, Duration length) {
  if (finding_ || is_second_try(position)) return;
  const std::string fate = fmt::format("kept the others waiting for {:.0f} s", seconds(length));
  finding_ = {Symptom::kHang, place_of(position), describe(rank, position, fate), true, rank};
}

bool Triage::is_second_try(const Position& position) const {
  return !casualty_so_far(Symptom::kHang, place_of(position)).times.empty();
}

Casualty Triage::casualty_so_far(Symptom symptom, std::uint64_t place) const {
  return casualty_at(context_.roster->view(pod_), symptom, place);
}

std::optional<Change> Triage::judge(ViewChanger& view_changer) {
  if (has_an_error() && is_error_shared_) {
    give_up();
    return std::nullopt;
  }
  if (awaits_others()) return std::nullopt;
  if (!finding_)
    finding_ = {Symptom::kBadDisk, index(context_.decisions.job_save), context_.disk_failure};
  const auto& [symptom, place, what, condemns, rank, error] = *finding_;
  Casualty casualty = casualty_so_far(symptom, place);
  const std::uint32_t times = ++casualty.times[context_.self.address];
  // A relapse says nothing of the job, and neither does a stray kill.
  const bool is_witness = !context_.was_sick && (condemns || symptom == Symptom::kDeath);
  // Two machines may fall sick together. The second leaves at once, so that a third can decide.
  const bool has_spoken = symptom == Symptom::kDeath && times > 1;
  const bool decides = is_witness && !has_spoken && casualty.witnesses.size() > 1;
  if (is_witness) casualty.witnesses.insert(context_.self.domain);
  const bool accuses_the_job = is_witness && casualty.witnesses.size() > 1;
  const std::optional<bool> moves =
      (condemns || accuses_the_job) && !decides ? can_be_spared(view_changer) : false;
  if (!moves) return std::nullopt;
  if (*moves) {
    context_.sickness = error ? error->message : what;
    return Change{.drained = context_.self,
                  .casualty = std::move(casualty),
                  .fault = fmt::format("{} is sick: {}", context_.self.name, what)};
  }
  const bool is_stuck =
      symptom == Symptom::kDeath && deaths_since_base_.second >= kMostDeathsBetweenSaves;
  if (!accuses_the_job && !is_stuck && times < most_tries(symptom)) {
    Change retry{.casualty = std::move(casualty), .fault = what};
    if (symptom == Symptom::kHang)
      retry.hung_seat = context_.seating.seats(pod_).offset(context_.seating.seat_of(rank));
    return retry;
  }
  give_up();
  return std::nullopt;
}

std::optional<bool> Triage::can_be_spared(ViewChanger& view_changer) {
  if (!can_seats_move() || has_one_domain(context_.roster->view(pod_))) return false;
  if (view_changer.domains_after({.drained = context_.self}) >= context_.copies_needed())
    return true;
  view_changer.scout(kHeartbeat);
  const bool is_over =
      view_changer.is_search_settled() || searching_.held(context_.now, true) > kLongestSearch;
  return is_over ? std::optional(false) : std::nullopt;
}

void Triage::give_up() {
  const auto& [symptom, place, what, condemns, rank, error] = finding_.value();
  if (symptom == Symptom::kDeath) return fail_(rank, error.value_or(from_worker::Fail{what}));
  context_.sickness = what;
  if (symptom != Symptom::kKill) return context_.conclude(Outcome::kHalted, what);
  std::uint32_t kills = 1;
  for (const auto& [address, times] : casualty_so_far(symptom, place).times) kills += times;
  context_.conclude(Outcome::kHalted, fmt::format("{}. That is {} times there", what, kills));
}

}  // namespace polder
