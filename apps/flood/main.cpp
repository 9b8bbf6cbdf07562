// polder-flood: one worker of a forecast.
#include <polder/polder.hpp>
#include <utility>

#include "cluster/forecast.hpp"
#include "gis/gis.hpp"
#include "options.hpp"

namespace flood {
namespace {

void run(polder::Job& job, const Options& options) {
  Scenario scenario = set_up(options);
  OpenResults open_results;
  std::unique_ptr<Bulletins> bulletins;
  if (!options.out.empty()) {
    if (job.rank() == 0) gis().prepare_folder(options.out);
    // A process on its own has no number, and nothing resumes it.
    const std::uint64_t id = job.untyped().job_id();
    open_results = [&, id] {
      return gis().open_result_files(scenario, options.out, Stage::kFinal, id);
    };
    if (!options.scenario.empty())
      bulletins = gis().open_bulletins(scenario, options.out, id != 0 ? id : new_draft_number());
  }
  bool is_described = false;
  const auto describe = [&](Index frame, double time, const std::string& zarray) {
    return gis().describe_frames(scenario, frame, time, zarray, std::exchange(is_described, true));
  };
  const auto approve = [&](const Problem& as_run, bool is_inherited) {
    scenario.problem.arrival_depth = as_run.arrival_depth;
    // A job cannot change its files, so it keeps what was accepted when it began.
    if (!is_inherited && !options.out.empty())
      gis().refuse_to_replace_inputs(scenario, options.out);
  };
  run_forecast(job, scenario.problem, options.exchange_every, open_results,
               {options.out / "frames.zarr", describe}, bulletins.get(), approve);
}

}  // namespace
}  // namespace flood

int main(int argc, char** argv) {
  polder::Job job;
  try {
    if (const auto options = flood::parse_options(argc, argv)) flood::run(job, *options);
  } catch (const flood::InputError& error) {
    job.refuse(error.what());
  }
}
