#include "cluster/migration/predecessor.hpp"

#include "cluster/migration/format_1/old_forecast.hpp"
#include "cluster/migration/format_2/old_forecast.hpp"
#include "core/resumed_water.hpp"

namespace flood::migration {
namespace {

// A face needs the cells on both its sides, so this is a step of the stencil.
void derive_velocities(const Problem& problem, const Fields& fields) {
  fields.stencil().advance(1, [&](const Slice& slice) {
    const Window box = window_of(slice.box());
    const WaterView old = fields.water(slice);
    const Water next = fields.next_water(slice);
    copy(old, next, box);
    derive_faces(fields.ground(slice).bed, old.depth, next, box, problem.dry_depth);
  });
}

}  // namespace

// A save of format 2 may itself have come from one of format 1, and then has the names of both.
std::unique_ptr<Predecessor> Predecessor::take_over(polder::Job& job,
                                                    const std::function<const Problem&()>& problem,
                                                    std::optional<Index> exchange_every,
                                                    bool keeps_results) {
  if (const auto old = job.take_over(format_2::kOwnName)) {
    return std::make_unique<format_2::OldForecast>(job, *old, problem(), keeps_results);
  }
  const auto old = job.take_over(format_1::kOwnName);
  if (!old || !old->declared("water")) return nullptr;
  return std::make_unique<format_1::OldForecast>(job, *old, problem(), exchange_every,
                                                 keeps_results);
}

// A step that suited the old scheme may be too long for fast water now, and a job cannot change its
// scenario. A made-up forecast has no scenario, and is a count of steps. The arrival times that it
// has are those of the dry depth.
Problem Predecessor::inherited(Problem problem) {
  if (!problem.feeds.empty()) problem.time_step.reset();
  problem.arrival_depth = problem.dry_depth;
  problem.records.peak_height = false;
  return problem;
}

Clock::Moment Predecessor::hand_over(polder::Job& job, const Problem& problem, const Heirs& heirs) {
  const bool has_no_frame = heirs.frames && heirs.frames->inherit() == 0;
  const auto [moment, owes_frame] = give(heirs);
  derive_velocities(problem, heirs.fields);
  if (heirs.meetings && !heirs.meetings->catch_up(job)) heirs.meetings->begin();
  if (has_no_frame || owes_frame) heirs.frames->write(moment.time, true);
  return moment;
}

}  // namespace flood::migration
