// polder-flood: one worker of a forecast.
#include <malloc.h>

#include <fstream>
#include <polder/input.hpp>
#include <polder/polder.hpp>
#include <sstream>
#include <utility>

#include "cluster/forecast.hpp"
#include "core/updates.hpp"
#include "gis/gis.hpp"
#include "options.hpp"

namespace flood {
namespace {

// Without the cost of loading the readers.
bool mentions_initial_state(const Options& options) {
  polder::declare_input(options.scenario);
  std::ostringstream text;
  if (std::error_code error; is_regular_file(options.scenario, error))
    text << std::ifstream(options.scenario).rdbuf();
  const auto mentions = [](const std::string& words) {
    return words.find("initial_state") != std::string::npos;
  };
  return mentions(text.str()) || std::ranges::any_of(options.settings, mentions, &Setting::key);
}

void run(polder::Job& job, Options options) {
  std::optional<Scenario> read;
  const auto scenario = [&]() -> Scenario& {
    if (read) return *read;
    Scenario& fresh = read.emplace(set_up(options));
    if (job.rank() == 0 && !options.out.empty()) gis().prepare_folder(options.out);
    if (job.rank() == 0) tell(fresh.notices);
    return fresh;
  };
  bool is_described = false;
  const auto describe = [&](Index frame, double time, const std::string& zarray) {
    return gis().describe_frames(scenario(), frame, time, zarray,
                                 std::exchange(is_described, true));
  };
  const auto approve = [&](const Problem& as_run, bool is_inherited) {
    scenario().problem.arrival_depth = as_run.arrival_depth;
    scenario().problem.records = as_run.records;
    scenario().problem.pipes = as_run.pipes;
    scenario().problem.breaches = as_run.breaches;
    scenario().problem.inflows_to_open_edges = as_run.inflows_to_open_edges;
    // A job cannot change its files, so it keeps what was accepted when it began.
    if (!is_inherited && !options.out.empty())
      gis().refuse_to_replace_inputs(scenario(), options.out);
  };
  Commission commission{
      .problem = [&]() -> const Problem& { return scenario().problem; },
      .is_read_from_files = !options.scenario.empty(),
      .may_be_hot_start = [&] { return mentions_initial_state(options); },
      .exchange_every = options.exchange_every,
      .frame_store = {options.out / "frames.zarr", describe,
                      [](auto values) { return gis().pack_chunk(values); },
                      [](auto bytes, auto values) { gis().unpack_chunk(bytes, values); }},
      .approve = approve};
  commission.read_as_0_4 = [&] {
    options.is_of_0_4 = true;
    read.reset();
  };
  // A process on its own has no number, and nothing resumes it.
  const std::uint64_t id = job.untyped().job_id();
  if (!options.out.empty()) {
    commission.require_earlier_names = [&] {
      gis().require_earlier_names(scenario().problem, options.out);
    };
    commission.open_results = [&] {
      return gis().open_result_files(scenario(), options.out, Stage::kFinal, id);
    };
  }
  std::unique_ptr<Bulletins> bulletins;
  if (!options.scenario.empty()) {
    commission.bulletins = [&]() -> Bulletins& {
      if (!bulletins)
        bulletins =
            gis().open_bulletins(scenario(), options.out, id != 0 ? id : new_draft_number());
      return *bulletins;
    };
  }
  run_forecast(job, commission);
}

// Rasters pass through buffers of a few MiB. The C library would return each to the system, and
// fresh pages are dear on virtual machines (journal/flood-edges.md).
void reuse_freed_memory() {
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
}

}  // namespace
}  // namespace flood

int main(int argc, char** argv) {
  flood::reuse_freed_memory();
  polder::Job job;
  try {
    if (const auto options = flood::parse_options(argc, argv)) flood::run(job, *options);
  } catch (const flood::InputError& error) {
    job.refuse(error.what());
  }
}
