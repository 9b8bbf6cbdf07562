#include "protocol/membership/worker_death.hpp"

#include <fmt/core.h>

namespace polder {
namespace {

// A program that dies this often at one place has a bug. SIGKILL is more likely to come from
// outside.
constexpr std::uint32_t kMostDeaths = 2;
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
  const Casualty casualty{position.ordinal(), again ? before->times + 1 : 1};
  const std::string what = fmt::format(
      "rank {}, {}, {}", index(ended.rank), whereabouts(position),
      ended.success ? "left early: it exited before the job's last boundary" : ended.how);
  if (ended.killed && !context.settings.protect) {
    context.conclude(Outcome::kHalted, what + ", and protection is off");
  } else if (ended.success || !context.settings.protect ||
             casualty.times >= (ended.killed ? kMostKills : kMostDeaths)) {
    context.conclude(Outcome::kFailed, what);
  } else {
    return Change{.casualty = casualty, .fault = what};
  }
  return std::nullopt;
}

}  // namespace polder
