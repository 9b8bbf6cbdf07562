#include "cluster/outline.hpp"

#include "core/ground.hpp"

namespace flood {

Outline Outline::of(const Problem& problem) {
  return {.fingerprint = problem.fingerprint,
          .rows = problem.rows,
          .columns = problem.columns,
          .cell_size = problem.cell_size,
          .start_time = problem.start_time,
          .duration = problem.duration,
          .time_step = problem.time_step.value_or(0),
          .gauge_every = problem.gauge_every,
          .frame_every = problem.frame_every,
          .manning = problem.manning,
          .infiltration = problem.infiltration,
          .dry_depth = problem.dry_depth,
          .feeds = static_cast<std::uint32_t>(problem.feeds.size()),
          .has_roughness = problem.manning_field != nullptr,
          .has_infiltration = problem.infiltration_field != nullptr,
          .has_masks = flood::has_masks(problem),
          .has_hazard = problem.hazard != Hazard::kNone,
          .has_peak_time = problem.records.peak_time,
          .has_time_flooded = problem.records.time_flooded,
          .has_requirements = !problem.requirements.empty(),
          .needs_all = problem.structure_count() > 0 || problem.records.peak_height ||
                       problem.inflows_to_open_edges};
}

Problem Outline::hollow_problem() const {
  const Field absent = [](const Window&, std::span<float>) {
    throw std::logic_error("a worker holds cells without having read the scenario");
  };
  Problem problem{.rows = rows,
                  .columns = columns,
                  .cell_size = cell_size,
                  .bed = absent,
                  .manning = manning,
                  .manning_field = has_roughness ? absent : nullptr,
                  .dry_depth = dry_depth,
                  .infiltration = infiltration,
                  .infiltration_field = has_infiltration ? absent : nullptr,
                  .start_time = start_time,
                  .duration = duration,
                  .gauge_every = gauge_every,
                  .frame_every = frame_every,
                  .hazard = has_hazard ? Hazard::kProduct : Hazard::kNone,
                  .fingerprint = fingerprint};
  if (time_step > 0) problem.time_step = time_step;
  problem.levels.resize(has_masks ? 1 : 0);
  problem.records.peak_time = has_peak_time;
  problem.records.time_flooded = has_time_flooded;
  problem.requirements.resize(has_requirements ? 1 : 0);
  problem.feeds.resize(feeds);
  return problem;
}

}  // namespace flood
