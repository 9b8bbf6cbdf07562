#pragma once

#include <polder/polder.hpp>

#include "core/problem.hpp"
#include "core/survey.hpp"

namespace flood {

// Gives every worker the evidence of the whole grid.
class EvidencePool {
 public:
  // A declaration.
  explicit EvidencePool(polder::Job& job)
      : speed_(job.state<float>("speed")),
        overdraft_(job.state<float>("overdraft")),
        outlet_depth_(job.state<float>("outlet depth")),
        soundings_(job.list<Index>("soundings")) {
    // The job of an earlier release goes on without them.
    if (job.untyped().save_declares(kLevels).value_or(true)) levels_ = job.list<float>(kLevels);
  }

  // All workers call it in a superstep of the job. The rest read what its boundary has left.
  void add(const polder::Step& step, const Evidence& here, const Levels& levels) const {
    step.max(speed_, here.survey.speed);
    step.max(overdraft_, here.survey.overdraft);
    step.max(outlet_depth_, here.survey.outlet_depth);
    step.sum_each(soundings_, here.depths.counts);
    if (levels_) step.max_each(*levels_, levels.highest);
  }

  // Saves hold these reads, in this order.
  Evidence all(const polder::Scope& scope, const Problem& problem) const {
    Evidence all;
    std::ranges::copy(scope.get(soundings_), all.depths.counts.begin());
    if (!problem.time_step)
      all.survey = {scope.get(speed_), scope.get(overdraft_), scope.get(outlet_depth_)};
    return all;
  }

  Levels levels(const polder::Scope& scope) const {
    Levels all;
    if (levels_) std::ranges::copy(scope.get(*levels_), all.highest.begin());
    return all;
  }

  float speed(const polder::Scope& scope) const { return scope.get(speed_); }

 private:
  static constexpr std::string_view kLevels = "highest levels";

  polder::State<float> speed_;
  polder::State<float> overdraft_;
  polder::State<float> outlet_depth_;
  polder::List<Index> soundings_;
  std::optional<polder::List<float>> levels_;
};

}  // namespace flood
