#include "protocol/membership/departure.hpp"

#include <algorithm>

namespace polder {
namespace {

// A spot machine has 30 s, and the stop needs the rest.
constexpr Duration kLongestWaitForASpare = 15s;

// Beyond the time for which a plan waits for stragglers.
constexpr Duration kLongestWaitForAPlan = 5s;

// A spare asks after its leader every second.
constexpr Duration kOutOfTouch = 3s;

// Or the job would go on without most of its voters, whose disks could then resume it too.
bool is_needed(const Context& context) {
  return context.decisions.stopping || (context.settings.protect && context.votes());
}

}  // namespace

// A resume may have found its files on any machine, whatever that one's duties are.
bool needs_no_former_member(const JobDecisions& decisions, const Orders::Standing& orders,
                            const MemberReports& reports) {
  return orders.copies_whole && decisions.is_origin_placed && reports.agree_on_placement() &&
         reports.all([](const Report& report) {
           return report.standing.has_files && report.standing.condition.files_whole &&
                  report.standing.condition.store == StoreHealth::kSound;
         });
}

// One that is stranded writes no files, and may need the former member as its spare.
bool do_neighbours_have_their_files(const Context& context, const PodSummaries& summaries,
                                    Pod pod) {
  if (context.decisions.job_save == Superstep{}) return true;
  const Roster& roster = *context.roster;
  return std::ranges::all_of(std::array{roster.previous(pod), roster.next(pod)}, [&](Pod other) {
    const Summary& summary = *summaries.find(other);
    return other == pod || is_stranded(context, roster.view(other)) ||
           (summary.standing.condition.files_whole && !summaries.is_outdated(summary));
  });
}

void Departure::ask_to_drain() {
  context_.draining_since = context_.draining_since.value_or(context_.now);
}

// One that is not draining comes back as a spare, with its disk. A pod that has evicted it, or that
// stands still, needs that spare more than its files.
bool Departure::may_leave(const PodView& view, const Orders::Standing& orders) {
  was_released_ = was_released_ || orders.released;
  if (context_.draining_since) return was_released_ && !is_needed(context_);
  const bool is_missed = view.leaving != context_.self || is_stranded(context_, view);
  return is_missed ? orders.dismissed : orders.released;
}

bool Departure::may_leave(Duration silence) const {
  if (!context_.draining_since) return false;
  if (!context_.plan) return !awaits_a_plan() || silence > kOutOfTouch;
  return silence > kOutOfTouch || (!may_hold_a_last_file() && !is_needed(context_));
}

// The plan may be counting on the files that it has offered, and only a run can take them over.
bool Departure::awaits_a_plan() const {
  return !context_.plan && !files_.empty() &&
         context_.now - context_.draining_since.value() < kLongestWaitForAPlan;
}

// A resume may have left the files that it starts from on machines that have no seat.
bool Departure::may_hold_a_last_file() const {
  const Plan& plan = *context_.plan;
  return !context_.decisions.is_origin_placed &&
         std::ranges::any_of(files_, [&](const SaveFile& file) {
           return file.job == plan.job &&
                  (job_superstep(file.save) >= plan.superstep || file.run == plan.fallback.run);
         });
}

void Departure::check_silence(Duration since_last_orders) {
  if (since_last_orders <= context_.settings.cut_off + kOutOfTouch) return;
  context_.conclude(Outcome::kUnknown,
                    "this machine was replaced, and then lost touch with its pod");
}

std::optional<Ending> Departure::farewell(Duration silence) const {
  if (!context_.draining_since) return std::nullopt;
  if (!context_.plan) return Ending{Outcome::kUnknown, kDrainedBeforeARun};
  if (silence <= kOutOfTouch && !context_.decisions.stopping) return std::nullopt;
  return Ending{Outcome::kUnknown, "this machine was drained while the job did not answer"};
}

std::optional<Member> DrainJudge::grant(const std::vector<Member>& draining, bool is_settled) {
  JobDecisions& decisions = context_.decisions;
  if (decisions.undrained) return std::nullopt;
  const auto granted = std::ranges::find_if(draining, [&](const Member& machine) {
    return can_do_without(machine, draining == machines_of(context_.roster->view(pod_)));
  });
  const bool refuses = !draining.empty() && granted == draining.end();
  if (refusing_.held(context_.now, refuses && is_settled) >
      std::min(kLongestWaitForASpare, context_.settings.cut_off)) {
    decisions.merge({.stopping = true, .undrained = pod_});
  }
  return granted == draining.end() ? std::nullopt : std::optional(*granted);
}

// If all are to go and no spare is there, the first would be told in vain that the job goes on.
bool DrainJudge::can_do_without(const Member& machine, bool do_all_drain) const {
  const Change change{.drained = machine};
  if (do_all_drain && !view_changer_.would_seat_a_spare(change)) return false;
  const std::size_t domains = count_domains(context_.roster->view(pod_).seats);
  return view_changer_.domains_after(change) >= std::min(domains, context_.copies_needed());
}

}  // namespace polder
