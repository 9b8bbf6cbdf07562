#pragma once

#include <polder/polder.hpp>

#include "cluster/recorder.hpp"
#include "cluster/sheets.hpp"
#include "core/stepper.hpp"
#include "plan/partition.hpp"
#include "plan/seams.hpp"

namespace flood {

// One worker's strip of its pod: the arrays that hold it, the transfers that feed it, and its
// steps.
class Strip {
 public:
  // `recorder` may be null.
  Strip(polder::Job& job, const Problem& problem, const std::vector<PodPlan>& pods,
        const Rhythm& rhythm, Recorder* recorder);

  void start(const polder::Step& step);

  // Takes stage `number` of an epoch as the pod superstep `step`, and arrives on the way.
  void advance(const polder::Step& step, std::span<const Stage> stages, std::span<const Tick> ticks,
               Index number);

  // Arrives at a boundary of the job after which nobody needs new borders.
  void arrive_without_borders(const polder::Step& step) const { water_.arrive_with(step, {}); }

  // For a period of chosen time steps.
  void keep_start(const polder::Step& step, std::size_t next_report);
  void go_back(const polder::Step& step, std::size_t next_report);

  // Of the cells that this worker owns.
  Survey survey(const polder::Step& step) const;
  std::uint64_t digest(const polder::Step& step) const;
  void copy_depth(const polder::Step& step, std::span<float> values) const;  // walls are kNoData
  Water water(const polder::Step& step, std::span<const Window> changed = {}) const;

 private:
  void declare_halos(polder::Job& job, const std::vector<PodPlan>& pods) const;
  void declare_rings(polder::Job& job, const std::vector<PodPlan>& pods) const;
  float* seam_store(const polder::Step& step, const Stage& stage) const;
  Seam seam(const polder::Step& step, const Stage& stage) const;
  void discard_leftovers(const polder::Step& step, const Water& state) const;

  const Problem& problem_;
  Window block_;
  Window owned_;
  Window pod_owned_;
  Stepper stepper_;
  Seams seams_;
  Sheets water_;
  std::optional<Sheets> water_at_start_;
  polder::State<float> deepest_;  // in the period so far
  polder::Array<float> slack_seams_;
  polder::Array<float> batch_seams_;
  Recorder* recorder_;
};

}  // namespace flood
