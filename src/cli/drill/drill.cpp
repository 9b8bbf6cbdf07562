#include "cli/drill/drill.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/drill/fault_injector.hpp"
#include "cli/status/status_text.hpp"
#include "cli/terminal.hpp"
#include "model/errors.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr int kFaultsInARun = 10;
constexpr Duration kLongestGap = 10s;
constexpr unsigned kResumeAttempts = 100;

std::vector<std::string> run_flags(const DrillOptions& options) {
  const std::size_t pods = Shape::parse(options.trial.shape).pod_count();
  std::vector<std::string> flags = options.run_flags;
  flags.push_back(fmt::format("--local={}", options.local > 0 ? options.local : 3 * pods));
  flags.push_back(fmt::format("--spares={}", options.spares));
  return flags;
}

std::vector<Fault> chosen_faults(const DrillOptions& options) {
  std::vector<Fault> faults;
  for (std::size_t kind = 0; kind < kFaultNames.size(); ++kind) {
    if (options.faults.empty() ? kind < index(Fault::kSick)
                               : std::ranges::count(options.faults, kFaultNames.at(kind)) > 0) {
      faults.push_back(static_cast<Fault>(kind));
    }
  }
  return faults;
}

}  // namespace

void add_drill_flags(CLI::App& command, DrillOptions& options) {
  add_trial_flags(command, options.trial);
  command.add_option("--local", options.local, "Machines (default: 3 for each pod)")
      ->type_name("N")
      ->check(CLI::Range(3, 2048).description(""));
  command.add_option("--spares", options.spares, "And this many spares (default 1)")
      ->type_name("N");
  command.add_option("--seed", options.seed, "Picks the faults (default 1)")->type_name("N");
  command.add_option("--faults", options.faults, "Only these kinds")
      ->type_name("KIND,...")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->check(CLI::IsMember(std::vector<std::string>(kFaultNames.begin(), kFaultNames.end())));
  command
      .add_option("--every", options.gap_seconds,
                  "Mean time between faults (default: a tenth of the calm run, up to 10)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e6).description(""));
  for (const std::string flag : {"--save-every", "--cut-off-after", "--dead-after"}) {
    const auto pass_on = [flag, &options](const std::vector<std::string>& values) {
      for (const std::string& value : values) {
        options.run_flags.push_back(fmt::format("{}={}", flag, value));
      }
    };
    command.add_option_function<std::vector<std::string>>(flag, pass_on, "As in `polder run`")
        ->type_name("VALUE")
        ->allow_extra_args(false);
  }
}

int drill_job(const DrillOptions& options) {
  std::vector<std::string> flags = run_flags(options);
  Trials trials(options.trial);
  terminal().say("the calm run");
  Trial calm = trials.run({"calm", flags});
  if (!calm.end.success()) {
    fmt::print("Without any fault, the job {}\n", calm.last_words);
    return exit_status(Outcome::kFailed);
  }
  trials.require_results(calm);
  if (calm.lines.empty() && calm.files.empty()) {
    throw UsageError("the job printed nothing to compare. Name the files it writes with --result");
  }

  terminal().say(fmt::format("the run with faults, from seed {}", options.seed));
  const Duration given = std::chrono::round<Duration>(options.gap_seconds * 1.0s);
  const Duration gap = given > 0s ? given : std::min(calm.time / kFaultsInARun, kLongestGap);
  const std::filesystem::path network_faults = trials.directory() / "network-faults";
  FaultInjector fault_injector(options.seed, chosen_faults(options), gap, network_faults);
  flags.push_back(fmt::format("--resume-attempts={}", kResumeAttempts));
  if (std::ranges::count(options.faults, "hang") > 0) flags.emplace_back("--hung-after=2");
  const Trial rough = trials.run({"rough",
                                  flags,
                                  {{kNetworkFaultsVariable, network_faults}},
                                  std::bind_front(&FaultInjector::act, &fault_injector)});

  if (rough.end.success() && !rough.appended.empty()) {
    terminal().say("one more calm run, to see what that appends to files behind links");
    calm = trials.run({"again", run_flags(options)});
  }

  const std::string faults = counted(fault_injector.strikes(), "fault");
  if (const auto found = difference(calm, rough, fault_injector.lost_printers())) {
    fmt::print("After {}, {}.\n`polder check` finds hidden state and non-determinism.\n", faults,
               *found);
    return exit_status(Outcome::kFailed);
  }
  if (fault_injector.strikes() == 0) {
    throw UsageError("the job ended before the first fault. Use a longer one, or a lower --every");
  }
  fmt::print("The result is the same after {}. The job took {:.1f} s, and {:.1f} s when calm.\n",
             faults, seconds(rough.time), seconds(calm.time));
  if (const std::size_t kinds = chosen_faults(options).size(); fault_injector.strikes() < kinds) {
    terminal().say(
        fmt::format("the job ended with {} of {} kinds of fault untried. Use a longer one, or "
                    "choose with --faults",
                    kinds - fault_injector.strikes(), kinds));
  }
  return exit_status(Outcome::kFinished);
}

}  // namespace polder
