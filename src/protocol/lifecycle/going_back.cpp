#include "protocol/lifecycle/going_back.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace polder {
namespace {

std::uint64_t number_in(const NamedEntry& entry) {
  return std::strtoull(entry.value.c_str(), nullptr, 10);
}

std::uint32_t times_back_before(const Context& context) {
  const auto entry = context.entries.find(kWentBackEntry);
  const bool has_got_further = context.decisions.named_by_a_halt() > context.plan->superstep;
  if (entry == context.entries.end() || has_got_further) return 0;
  return static_cast<std::uint32_t>(number_in(entry->second));
}

}  // namespace

void go_back(Context& context, const input::MustGoBack& cause) {
  if (context.verdict || !context.plan) return;
  Ending ending{.outcome = Outcome::kHalted,
                .reason = fmt::format("{} finds that {}", context.self.name, cause.why),
                .times_back = times_back_before(context) + 1,
                .may_have_miswritten = cause.may_have_miswritten};
  if (resumes_at_once(ending)) {
    ending.reason +=
        ". So all pods go back to the job save, which gives up promise 4 for promise 5";
  } else {
    ending.reason += fmt::format(". That is {} times without a new job save", ending.times_back);
    // Each run forgets the deaths of the last, so none sees a worker die twice at one place.
    if (const std::optional<Pod> pod = context.roster->pod_of(context.self.id)) {
      const PodView& view = context.roster->view(*pod);
      if (!view.fault.empty()) ending.reason += ". Last, " + view.fault;
      if (std::ranges::count(view.casualties, Symptom::kDeath, &Casualty::symptom) > 0)
        ending.outcome = Outcome::kFailed;
    }
  }
  context.verdict = std::move(ending);
}

void record_going_back(Context& context, const Ending& ending) {
  if (!context.plan) return;
  const std::uint64_t run = context.plan->run;
  if (ending.was_saved_first && !context.decisions.lacks_notes)
    context.entries[kStoppedEntry] = {run, ""};
  if (ending.times_back == 0) return;
  context.entries[kWentBackEntry] = {run, std::to_string(ending.times_back)};
  if (ending.may_have_miswritten)
    context.entries[kMiswrittenEntry] = {run, std::to_string(index(ending.job_save))};
}

bool has_gone_back(const DiskRecord& last) {
  const auto entry = last.entries.find(kWentBackEntry);
  return entry != last.entries.end() && entry->second.version == last.run;
}

bool has_ever_gone_back(const Plan& plan) { return plan.entries.contains(kWentBackEntry); }

bool may_write_otherwise(const Plan& plan) {
  const auto entry = plan.entries.find(kMiswrittenEntry);
  return entry != plan.entries.end() && (entry->second.version == plan.link.parent ||
                                         number_in(entry->second) >= index(plan.superstep));
}

bool follows_a_stop(const Plan& plan) {
  const auto entry = plan.entries.find(kStoppedEntry);
  return entry != plan.entries.end() && entry->second.version == plan.link.parent;
}

bool resumes_at_once(const Ending& ending) {
  return ending.outcome == Outcome::kHalted && ending.times_back % kMostTimesBack != 0 &&
         !ending.was_asked;
}

}  // namespace polder
