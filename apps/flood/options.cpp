#include "options.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <polder/local_path.hpp>

#include "core/kernel.hpp"
#include "core/results.hpp"
#include "core/synthetic.hpp"
#include "gis/gis.hpp"

namespace flood {
namespace {

constexpr Index kMostExchangeEvery = 100'000;
constexpr Index kMostCells = 1'000'000;
constexpr Index kMostSteps = 1'000'000'000;

// Neither a replay nor a second try could read it then.
bool lies_in(const std::filesystem::path& input, const std::filesystem::path& out) {
  std::error_code no_such_folder;
  return !input.empty() &&
         equivalent((absolute(input) / "").lexically_normal().parent_path().parent_path(), out,
                    no_such_folder);
}

}  // namespace

std::vector<Setting> settings_of(const std::vector<std::string>& texts) {
  std::vector<Setting> settings;
  for (const std::string& text : texts) {
    const std::size_t sign = text.find('=');
    if (sign == std::string::npos)
      throw InputError(fmt::format("--set {}: write KEY=VALUE, with no spaces", text));
    settings.push_back({CLI::detail::trim_copy(text.substr(0, sign)),
                        CLI::detail::trim_copy(text.substr(sign + 1)), "--set " + text});
  }
  return settings;
}

int usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::max(CPU_COUNT(&cores), 1);
}

std::optional<Options> parse_options(int argc, char** argv) {
  Options options{.seed = kDefaultSeed};
  CLI::App app("Forecasts a river or coastal flood.");
  auto* scenario = app.add_option("scenario", options.scenario, "A scenario file")
                       ->check(polder::refusal_of_address);
  app.add_option("--out", options.out, "The folder for gauges, rasters and the map")
      ->check(polder::refusal_of_address);
  app.add_option("--repeat", options.repeat,
                 "An earlier run's forcing_used.csv, to get its bits again")
      ->type_name("FILE")
      ->check(polder::refusal_of_address)
      ->needs(scenario);
  std::vector<std::string> settings;
  app.add_option("--set", settings, "A value in place of the scenario's, as inflow.1.factor=1.2")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false)
      ->needs(scenario);
  bool only_checks = false;
  app.add_flag("--check", only_checks,
               "List all mistakes, or else what the run will take, and run nothing")
      ->needs(scenario);
  // It saves about 14 bytes of disk a cell, but leaves no state for a hot start. It is for trials
  // on machines whose disks cannot hold the rasters: see journal/flood-loading.md.
  app.add_flag("--no-rasters", options.no_rasters,
               "Of the results, write only the tables and the map")
      ->needs(scenario);
  auto* synthetic = app.add_option("--synthetic", options.synthetic, "A made-up terrain instead")
                        ->check(CLI::IsMember({"wet", "basin"}));
  auto* cells = app.add_option("--cells", options.cells, "Its side, in cells")
                    ->check(CLI::Range(Index{1}, kMostCells));
  auto* steps = app.add_option("--steps", options.steps, "How many steps to take on it")
                    ->check(CLI::Range(Index{1}, kMostSteps));
  auto* seed = app.add_option("--seed", options.seed, "Which one")->capture_default_str();
  app.add_option("--exchange-every", options.exchange_every,
                 "Steps between exchanges of borders, with several pods (default: planned)")
      ->check(CLI::Range(Index{1}, kMostExchangeEvery));
  // It does nothing, but a job save of format 1 resumes only with the arguments that it had.
  app.add_option("--slack")->type_name("STEPS")->group("");
  app.add_option("--instruction-set", options.instruction_set,
                 "The vectors to use (default: the widest); all give the same result")
      ->check(CLI::IsMember(kernel::instruction_sets()));
  scenario->excludes(synthetic);
  synthetic->needs(cells, steps);
  for (CLI::Option* option : {cells, steps, seed}) option->needs(synthetic);

  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    app.exit(help);
    return std::nullopt;
  } catch (const CLI::ParseError& error) {
    throw InputError(fmt::format("{} (see polder-flood --help)", error.what()));
  }
  if (options.scenario.empty() && options.synthetic.empty()) {
    throw InputError("give a scenario file and --out DIR, or --synthetic wet|basin");
  }
  options.settings = settings_of(settings);
  if (only_checks) {
    fmt::print("{}", gis().check_scenario({options.scenario, options.repeat, options.settings},
                                          usable_cores()));
    return std::nullopt;
  }
  if (!options.scenario.empty() && options.out.empty())
    throw InputError("a scenario requires --out DIR, or --check");
  return options;
}

Scenario set_up(const Options& options) {
  if (!options.instruction_set.empty()) kernel::use_instruction_set(options.instruction_set);
  if (!options.scenario.empty()) {
    Scenario scenario = gis().read_scenario(
        {options.scenario, options.repeat, options.settings, options.is_of_0_4});
    for (const auto& input : {scenario.initial_state, options.repeat}) {
      if (lies_in(input, options.out)) refuse_to_replace(input);
    }
    scenario.wants_rasters = !options.no_rasters;
    return scenario;
  }
  return Scenario::unplaced(
      synthetic_problem(options.synthetic, options.cells, options.steps, options.seed),
      "synthetic " + options.synthetic);
}

}  // namespace flood
