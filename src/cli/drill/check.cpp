#include "cli/drill/check.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <numeric>
#include <regex>

#include "agent/drill/evidence.hpp"
#include "cli/drill/output_comparison.hpp"
#include "cli/drill/run_limits.hpp"
#include "cli/drill/shape_comparison.hpp"
#include "cli/status/status_text.hpp"
#include "cli/terminal.hpp"
#include "model/environment.hpp"
#include "model/errors.hpp"
#include "model/share_names.hpp"

namespace polder {
namespace {

// Of each level. A shorter program saves after every superstep.
constexpr std::uint64_t kMostSaves = 300;

struct Examined {
  Trial trial;
  std::vector<Evidence> evidence;
  OwnOutput own_output;

  std::uint64_t last_ordinal() const { return evidence.empty() ? 0 : evidence.back().ordinal; }
};

// Runs the program with its evidence noted. Each run after the first is held to that one's length.
class Examiner {
 public:
  explicit Examiner(const CheckOptions& options) try : trials_(options.trial) {
    if (!options.ignored.empty()) ignored_.emplace(options.ignored, std::regex::extended);
  } catch (const std::regex_error& error) {
    throw UsageError(fmt::format("--ignore needs a regular expression: {}", error.what()));
  }

  const Trials& trials() const { return trials_; }

  Examined examine(Trials::Recipe recipe) {
    const std::filesystem::path folder = trials_.directory() / (recipe.name + "-evidence");
    std::filesystem::create_directory(folder);
    recipe.environment[kEvidenceVariable] = folder;
    // The worker library cannot flush the buffers of these two languages.
    for (const char* name :
         {kCheckVariable, "PYTHONUNBUFFERED", "GFORTRAN_UNBUFFERED_PRECONNECTED"})
      recipe.environment[name] = "1";
    recipe.flags.emplace_back("--local=1");  // also inside a Slurm allocation
    // Another shape counts other rounds.
    if (first_) {
      recipe.why_give_up =
          RunLimits(recipe.shape.empty() ? first_->first : std::numeric_limits<std::int64_t>::max(),
                    first_->second);
    }
    Examined run{trials_.run(recipe), read_evidence(folder), read_own_output(folder)};
    std::erase_if(run.own_output, [&](const OwnLine& line) {
      return ignored_ && std::regex_search(line.text, *ignored_);
    });
    if (!first_) first_.emplace(run.last_ordinal(), run.trial.time);
    return run;
  }

 private:
  Trials trials_;
  std::optional<std::regex> ignored_;
  std::optional<std::pair<std::uint64_t, Duration>> first_;
};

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

int report_hidden_state(const std::string& differences, const std::optional<std::string>& line) {
  fmt::print("The program has hidden state. A rollback changes what it does:\n{}", differences);
  if (line) fmt::print("  {}\n", *line);
  fmt::print(
      "Look before that place for a variable or a file that carries something from one "
      "superstep to the next. Name it in keep(), or put it in an array, a State or a List.\n");
  if (differences.empty()) fmt::print("If that line is no result, leave it out with --ignore.\n");
  return exit_status(Outcome::kFailed);
}

// In one pod no halo stands still. Anything else may follow the shape by the program's own choice,
// as the order of adds does, and is only named.
Outcome compare_with_one_pod(Examiner& examiner, const Examined& first) {
  const Shape& shape = first.trial.status.shape;
  Shape one_pod{std::vector<std::uint32_t>(shape.depth(), 1)};
  one_pod.sizes.back() = static_cast<std::uint32_t>(shape.rank_count());
  terminal().say(fmt::format("one more run in the shape {}, to compare arrays", one_pod.text()));
  const Examined other = examiner.examine({.name = "one-pod",
                                           .flags = {"--protect=off"},
                                           .environment = {{kCheckSharesVariable, "1"}},
                                           .shape = one_pod.text()});
  const std::string shapes = fmt::format("the shapes {} and {}", shape.text(), one_pod.text());
  const std::optional<ShapeDifference> found = compare_shapes(first.evidence, other.evidence);
  if (found) fmt::print("The first to differ between {} is {}.\n", shapes, found->first);
  if (found && found->first_frozen) {
    if (found->first_frozen != found->first) fmt::print("So does {}.\n", *found->first_frozen);
    fmt::print(
        "Its halos from other pods stand still in a pod loop, so a flow across that border gains "
        "or loses. Couple pods by adds, or use a stencil. If the model is meant to be so, give "
        "--one-shape.\n");
    return Outcome::kFailed;
  }
  if (!other.trial.end.success()) {
    fmt::print("Shapes were not compared to the end. As {}, the job {}\n", one_pod.text(),
               other.trial.last_words);
  } else if (!found) {
    fmt::print("The job's arrays are the same in {}.\n", shapes);
  }
  return Outcome::kFinished;
}

}  // namespace

void add_check_flags(CLI::App& command, CheckOptions& options) {
  add_trial_flags(command, options.trial);
  command
      .add_option("--rollbacks", options.rollbacks,
                  "About how many in each pod, and a few more in each loop (default 50)")
      ->type_name("N")
      ->check(CLI::Range(1, 1'000'000).description(""));
  command
      .add_option("--ignore", options.ignored,
                  "Do not compare the lines of printf and the like that match this")
      ->type_name("REGEX");
  command.add_flag("--one-shape", options.keeps_shape,
                   "Do not compare the arrays with those of a run in one pod");
}

int check_program(const CheckOptions& options) {
  Examiner examiner(options);
  terminal().say("run 1 of 3: counting supersteps");
  Trials::Recipe plain{"first", {"--protect=off"}, {{kCheckReachVariable, "1"}}};
  if (!options.keeps_shape && Shape::parse(options.trial.shape).pod_count() > 1)
    plain.environment[kCheckSharesVariable] = "1";
  Examined first = examiner.examine(plain);
  if (!first.trial.end.success()) {
    fmt::print("Without any fault, the job {}\n", first.trial.last_words);
    return exit_status(Outcome::kFailed);
  }
  examiner.trials().require_results(first.trial);

  terminal().say("run 2 of 3: with saves");
  const std::vector<std::string> flags = save_flags(first.trial.status);
  const Examined calm = examiner.examine({"calm", flags});
  // Nobody knows what these held before the first run.
  first.trial.appended = calm.trial.appended;
  for (const std::string& path : calm.trial.appended)
    first.trial.files[path] = calm.trial.files.at(path);
  if (const std::string found = describe_differences(first, calm); !found.empty()) {
    return report_chance(found);
  }

  terminal().say("run 3 of 3: with forced rollbacks");
  const std::uint64_t gap = calm.last_ordinal() / options.rollbacks + 1;
  const Examined forced =
      examiner.examine({"forced", flags, {{kRollbackGapVariable, std::to_string(gap)}}});
  const std::string found = describe_differences(calm, forced);
  std::vector outputs{first.own_output, calm.own_output};
  if (!found.empty() || difference(outputs, forced.own_output)) {
    terminal().say("one more run with saves, to tell hidden state from chance");
    const Examined again = examiner.examine({"again", flags});
    if (const std::string by_chance = describe_differences(calm, again); !by_chance.empty())
      return report_chance(by_chance);
    outputs.push_back(again.own_output);
    const auto line = found.empty() ? difference(outputs, forced.own_output) : std::nullopt;
    if (line || !found.empty()) return report_hidden_state(found, line);
  }
  if (count_rollbacks(forced.trial.status) == 0) {
    throw UsageError("the job ended before the first rollback. Use a longer one");
  }
  fmt::print("The result is the same in all three runs, one of them with {}.\n",
             counted(count_rollbacks(forced.trial.status), "rollback"));
  return exit_status(has_shares(first.evidence) ? compare_with_one_pod(examiner, first)
                                                : Outcome::kFinished);
}

}  // namespace polder
