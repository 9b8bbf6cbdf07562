#include "cli/drill/check.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "agent/drill/evidence.hpp"
#include "cli/status/status_text.hpp"
#include "cli/terminal.hpp"
#include "model/errors.hpp"

namespace polder {
namespace {

// Of each level. A shorter program saves after every superstep.
constexpr std::uint64_t kMostSaves = 300;

struct Examined {
  Trial trial;
  std::vector<Evidence> evidence;
};

Examined examine(Trials& trials, Trials::Recipe recipe) {
  const std::filesystem::path folder = trials.directory() / (recipe.name + "-evidence");
  std::filesystem::create_directory(folder);
  recipe.environment[kEvidenceVariable] = folder;
  recipe.environment["POLDER_CHECK"] = "1";
  recipe.flags.emplace_back("--local=1");  // also inside a Slurm allocation
  Trial trial = trials.run(recipe);
  return {std::move(trial), read_evidence(folder)};
}

std::vector<std::string> save_flags(const JobStatus& job) {
  std::vector<std::string> flags;
  for (const Level level : job.shape.levels()) {
    std::uint64_t supersteps = 0;
    for (const PodStatus& pod : job.pods) {
      supersteps = std::max<std::uint64_t>(supersteps, index(superstep_at(pod.position, level)));
    }
    std::uint64_t every = supersteps / kMostSaves + 1;
    // Saves must not fall only between loops of one length.
    while (supersteps > 0 && std::gcd(every, supersteps) > 1) ++every;
    flags.push_back(fmt::format("--save-every={}={}", index(level), every));
  }
  return flags;
}

const Evidence* first_difference(const Examined& calm, const Examined& other) {
  std::map<std::tuple<std::uint64_t, Rank, std::string_view>, std::uint64_t> expected;
  for (const Evidence& one : calm.evidence) {
    expected[{one.ordinal, one.rank, one.subject}] = one.digest;
  }
  const auto found = std::ranges::find_if(other.evidence, [&](const Evidence& one) {
    const auto match = expected.find({one.ordinal, one.rank, one.subject});
    return match != expected.end() && match->second != one.digest;
  });
  return found == other.evidence.end() ? nullptr : &*found;
}

// Empty if the runs agree.
std::string describe_differences(const Examined& calm, const Examined& other) {
  const auto describe = [](const Evidence& one) {
    return fmt::format("  rank {} differs in {}, {}\n", index(one.rank), one.subject, one.doing);
  };
  const Evidence* first = first_difference(calm, other);
  const std::optional<std::string> outcome = difference(calm.trial, other.trial, 0);
  std::string text;
  if (first) text += describe(*first);
  if (outcome) text += fmt::format("  in the end, {}\n", *outcome);
  return text;
}

int report_chance(const std::string& differences) {
  fmt::print(
      "The program is not deterministic. Two runs without faults differ:\n{}"
      "Look before that place for a clock, an unseeded random number, uninitialized memory, "
      "padding in a struct, or a race between threads.\n",
      differences);
  return exit_status(Outcome::kFailed);
}

}  // namespace

void add_check_flags(CLI::App& command, CheckOptions& options) {
  add_trial_flags(command, options.trial);
  command
      .add_option("--rollbacks", options.rollbacks,
                  "About how many in each pod, and a few more in each loop (default 50)")
      ->type_name("N")
      ->check(CLI::Range(1, 1'000'000).description(""));
}

int check_program(const CheckOptions& options) {
  Trials trials(options.trial);
  terminal().say("run 1 of 3: counting supersteps");
  Examined first = examine(trials, {"first", {"--protect=off"}});
  if (!first.trial.end.success()) {
    fmt::print("Without any fault, the job {}\n", first.trial.last_words);
    return exit_status(Outcome::kFailed);
  }
  trials.require_results(first.trial);

  terminal().say("run 2 of 3: with saves");
  const std::vector<std::string> flags = save_flags(first.trial.status);
  const Examined calm = examine(trials, {"calm", flags});
  // Nobody knows what these held before the first run.
  first.trial.appended = calm.trial.appended;
  for (const std::string& path : calm.trial.appended)
    first.trial.files[path] = calm.trial.files.at(path);
  if (const std::string found = describe_differences(first, calm); !found.empty()) {
    return report_chance(found);
  }

  terminal().say("run 3 of 3: with forced rollbacks");
  const std::uint64_t gap =
      (calm.evidence.empty() ? 0 : calm.evidence.back().ordinal) / options.rollbacks + 1;
  const Examined forced =
      examine(trials, {"forced", flags, {{kRollbackGapVariable, std::to_string(gap)}}});
  if (const std::string found = describe_differences(calm, forced); !found.empty()) {
    terminal().say("one more run with saves, to tell hidden state from chance");
    const std::string by_chance = describe_differences(calm, examine(trials, {"again", flags}));
    if (!by_chance.empty()) return report_chance(by_chance);
    fmt::print(
        "The program has hidden state. A rollback changes what it does:\n{}"
        "Look before that place for a variable or a file that carries something from one "
        "superstep to the next. Keep it in an array, a State or a List.\n",
        found);
    return exit_status(Outcome::kFailed);
  }
  if (count_rollbacks(forced.trial.status) == 0) {
    throw UsageError("the job ended before the first rollback. Use a longer one");
  }
  fmt::print("The result is the same in all three runs, one of them with {}.\n",
             counted(count_rollbacks(forced.trial.status), "rollback"));
  return exit_status(Outcome::kFinished);
}

}  // namespace polder
