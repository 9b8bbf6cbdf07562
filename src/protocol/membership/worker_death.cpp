#include "protocol/membership/worker_death.hpp"

#include <fmt/core.h>

namespace polder {
namespace {

// A program that dies this often at one place has a bug.
constexpr std::uint32_t kMostDeaths = 2;
// Kills say nothing of the program, but so many on one machine would never let the pod get further.
constexpr std::uint32_t kMostKills = 5;

// An agent hears of a worker's position only at its rounds.
std::string whereabouts(const Position& last_round) {
  std::string text = fmt::format("in or just after superstep {} of the job",
                                 index(last_round[kJobLevel].superstep));
  if (last_round.levels.size() == 1) return text;
  return fmt::format("{} and {} of its pod", text, index(last_round.levels.back().superstep));
}

}  // namespace

std::optional<Change> judge_death(Context& context, const PodView& view,
                                  const input::WorkerEnded& ended, const Position& position) {
  const std::optional<Casualty>& before = view.casualty;
  const bool again = before && before->ordinal == position.ordinal();
  Casualty casualty = again ? *before : Casualty{position.ordinal()};
  std::erase_if(casualty.kills,
                [&](const auto& kill) { return !includes(view.seats, kill.first); });
  // A host that shuts down signals every process, and a program may catch that and exit.
  const bool is_from_outside = ended.killed || context.draining_since;
  const std::uint32_t times =
      ++(is_from_outside ? casualty.kills[context.self.id] : casualty.times);
  const std::string what = fmt::format(
      "rank {}, {}, {}", index(ended.rank), whereabouts(position),
      ended.success ? "left early: it exited before the job's last boundary" : ended.how);
  if (is_from_outside && !context.settings.protect) {
    context.conclude(Outcome::kHalted, what + ", and protection is off");
  } else if (is_from_outside && times >= kMostKills) {
    context.conclude(Outcome::kHalted,
                     fmt::format("{}. That is {} times on {}", what, times, context.self.name));
  } else if (!is_from_outside &&
             (ended.success || !context.settings.protect || times >= kMostDeaths)) {
    context.conclude(Outcome::kFailed, what);
  } else {
    return Change{.casualty = casualty, .fault = what};
  }
  return std::nullopt;
}

}  // namespace polder
