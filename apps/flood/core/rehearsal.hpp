#pragma once

#include <stop_token>

#include "core/coarse_problem.hpp"

namespace flood {

// What a run of a coarse problem says of the real one (journal/flood-deadline.md).
struct Rehearsal {
  static constexpr int kSpans = 100;

  // The water at the end of one of the run's equal spans of time.
  struct Span {
    double wet_cells = 0;
    float speed = 0;  // m/s, of the fastest signal
    float depth = 0;  // m, where that is
    Index row = 0;
    Index column = 0;
    double cells_near_water = 0;
  };

  std::vector<Span> spans;
};

// How the work of a run is spread over the time that it simulates. A plain value with no padding.
class Workload {
 public:
  Workload() = default;  // evenly
  Workload(const Problem& problem, const Rehearsal& rehearsal, int cores);

  // The problem may have been lengthened since.
  double share_by(const Problem& problem, double time) const;

 private:
  double work_in(double seconds) const;

  std::array<float, Rehearsal::kSpans> rates_{};  // steps of cells, for each second
  float span_seconds_ = 0;
  float of_results_ = 0;
};

// The time step that a run takes while its fastest signal is this.
double step_for(const Problem& problem, float speed);

// Nothing if it was stopped, or if one machine could not read all of the problem's rain, or if the
// coarse problem has no solution.
std::optional<Rehearsal> rehearse(const CoarseProblem& coarse, const std::stop_token& stop = {});

}  // namespace flood
