// polder-flood-ensemble: a forecast for each member of a table, and the probabilities that they
// give.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <polder/local_path.hpp>
#include <set>

#include "core/parallel.hpp"
#include "ensemble/ensemble.hpp"
#include "ensemble/jobs.hpp"
#include "options.hpp"

namespace flood {
namespace {

constexpr int kBadUsage = 2;

struct Request {
  Jobs jobs;
  std::filesystem::path members;
  Words settings;
  std::vector<float> depths{0.1F, 0.5F, 1};
  bool only_checks = false;
};

void add_options(CLI::App& app, Request& request) {
  app.add_option("scenario", request.jobs.scenario, "A scenario file")
      ->check(polder::refusal_of_address)
      ->required();
  app.add_option("members", request.members, "A CSV file with a row for each member")
      ->check(polder::refusal_of_address)
      ->required();
  app.add_option("--out", request.jobs.out, "The folder for all results")
      ->check(polder::refusal_of_address);
  app.add_option("--set", request.settings, "For all members, as for polder-flood")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  app.add_option(
         "--depth", request.depths,
         "A depth in metres whose probability is wanted. It may come several times, and the "
         "map shows the first (default: 0.1, 0.5 and 1)")
      ->allow_extra_args(false)
      ->check(CLI::Range(0.001, 1000.0));
  app.add_flag("--check", request.only_checks, "Check each member, and run none");
  app.footer(
      "Options of `polder run` follow a --, as in: -- --shape 4x6 --hosts hosts.txt --dir jobs\n"
      "Without any, the members run on all cores of this machine. The same command resumes.");
}

int run(Request request) {
  if (request.jobs.out.empty() && !request.only_checks) throw InputError("give --out DIR");
  if (std::set(request.depths.begin(), request.depths.end()).size() < request.depths.size())
    throw InputError("give each --depth once");
  Jobs& jobs = request.jobs;
  if (jobs.run_options.empty())
    jobs.run_options = {"--shape", std::to_string(usable_cores()), "--dir", jobs.out / "jobs"};

  std::optional<HeldSignals> signals(std::in_place);
  const std::vector<Member> members = read_members(request.members, settings_of(request.settings));
  Ensemble ensemble{read_scenarios(jobs.scenario, members), members, request.depths, jobs.out};
  if (request.only_checks) return check_members(jobs, members, *signals);
  ensemble.scenario.files.push_back(request.members);
  clear_combined_results(ensemble);
  if (const int status = run_members(jobs, members, *signals); status != 0) return status;
  signals.reset();
  ensemble.scenario = read_scenarios(jobs.scenario, members);  // as the members have now run it

  use_threads(usable_cores());
  combine_results(ensemble);
  fmt::print("the map of probability is {}\n", (jobs.out / "map.png").string());
  return 0;
}

}  // namespace
}  // namespace flood

int main(int argc, char** argv) try {
  flood::Request request;
  CLI::App app("Runs a flood forecast for each member of an ensemble, and maps the probabilities.");
  flood::add_options(app, request);
  char** const dashes = std::find(argv, argv + argc, std::string_view("--"));
  request.jobs.run_options.assign(std::min(dashes + 1, argv + argc), argv + argc);
  try {
    app.parse(static_cast<int>(dashes - argv), argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : flood::kBadUsage;
  }
  return flood::run(std::move(request));
} catch (const std::exception& error) {
  fmt::print(stderr, "polder-flood-ensemble: {}\n", error.what());
  return 1;
}
