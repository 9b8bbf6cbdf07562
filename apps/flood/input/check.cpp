#include "input/check.hpp"

#include <mutex>
#include <utility>

#include "core/parallel.hpp"
#include "core/rain_map.hpp"
#include "core/requirements.hpp"
#include "core/updates.hpp"
#include "input/estimate.hpp"
#include "input/mistakes.hpp"

namespace flood {
namespace {

void read_all(const Field& field, const Window& grid) {
  if (!field) return;
  for_each_part(grid, [&](const Window& part) {
    std::vector<float> values(part.size());
    field(part, values);
  });
}

Census take_census(const Problem& problem) {
  Census census{.patch_side = patch_side(problem, 1)};
  const std::vector<Window> parts = parts_of(problem.grid());
  std::vector<std::vector<Patch>> patches(parts.size());
  std::mutex mutex;
  in_parallel(parts.size(), [&](std::size_t number) {
    const Window& part = parts[number];
    const Ground ground(problem, part);
    const WaterBuffer water(part);
    ground.fill_initial(problem, water.water());
    const Plane<const float> depth = water.water().depth;
    patches[number] = sample_patches(problem, census.patch_side, ground.view(), depth);
    Census here;
    here.depths.add(depth, part, problem.dry_depth);
    for_each_cell(part, [&](Index row, Index column) {
      here.ground_cells += ground.view().is_wall(row, column) ? 0 : 1;
      here.wet_cells += *depth.at(row, column) >= problem.dry_depth ? 1 : 0;
      here.deepest = std::min(here.deepest, {-*depth.at(row, column), row, column});
    });
    const std::scoped_lock lock(mutex);
    census.ground_cells += here.ground_cells;
    census.wet_cells += here.wet_cells;
    census.depths += here.depths;
    census.deepest = std::min(census.deepest, here.deepest);
  });
  for (const auto& some : patches)
    census.patches.insert(census.patches.end(), some.begin(), some.end());
  return census;
}

// Each has its own attempt. Those of a census that has succeeded need none.
void read_rasters(const Scenario& scenario, bool has_census, Mistakes& mistakes) {
  const Problem& problem = scenario.problem;
  const EarlierState& earlier = problem.earlier;
  std::vector fields{scenario.normal_water,  earlier.greatest_depth,  earlier.arrival_time,
                     earlier.greatest_speed, earlier.greatest_hazard, earlier.peak_time,
                     earlier.time_flooded,   earlier.peak_height};
  if (!has_census) {
    fields.insert(fields.begin(), {problem.bed, problem.manning_field, problem.infiltration_field,
                                   problem.initial_depth});
    for (const Level& level : problem.levels) fields.push_back(level.mask);
  }
  mistakes.attempt([&] { earlier.nodes(); });
  for (const Field& field : fields) mistakes.attempt([&] { read_all(field, problem.grid()); });
}

void check_requirements(Problem problem, Mistakes& mistakes) {
  for (const Requirement& requirement : std::exchange(problem.requirements, {})) {
    problem.requirements = {requirement};
    mistakes.attempt([&] {
      const std::vector<Finding> findings = search_cells(problem, problem.grid());
      check_findings(problem, findings);
      tell(remarks_on(problem, findings));
    });
  }
}

// The problem with the live files as they are now.
Problem with_feeds(const Problem& problem) {
  Updates updates(problem);
  updates.catch_up(updates.look(problem.start_time).rows);
  return updates.problem();
}

}  // namespace

std::string check_scenario(const ScenarioSource& source, int threads) {
  use_threads(threads);
  Mistakes mistakes;
  Scenario scenario = read_scenario_despite(mistakes, source);
  Problem& problem = scenario.problem;
  for (const Feed& feed : problem.feeds)
    mistakes.attempt([&] { feed.read(problem.start_time, problem.duration); });
  Census census;
  if (problem.bed) {
    read_rasters(scenario, mistakes.attempt([&] { census = take_census(problem); }), mistakes);
    for (const RainGrid& rain : problem.rain_grids)
      mistakes.attempt([&] { check_rain_grid(rain, problem.grid()); });
    if (problem.check_gaps)
      mistakes.attempt([&] { problem.check_gaps(problem, problem.grid(), {}); });
    check_requirements(problem, mistakes);
  }
  mistakes.refuse_if_any();
  problem = with_feeds(problem);
  return estimate(scenario, census, source.file);
}

}  // namespace flood
