// Only one worker of a machine holds cells. The others lend it their cores, and need no more of the
// scenario than it takes to go through the same loops. Reading it all would cost each of them 0.2 s
// after every crash: see journal/flood-start.md.
#pragma once

#include "core/problem.hpp"

namespace flood {

// All of a problem that decides a forecast's declarations and loops. A plain value with no padding,
// so that it can be saved.
struct Outline {
  static Outline of(const Problem& problem);

  // Has that outline, but no cells. Not if it `needs_all`.
  Problem hollow_problem() const;

  std::uint64_t fingerprint = 0;
  Index rows = 0;
  Index columns = 0;
  double cell_size = 0;
  double start_time = 0;
  double duration = 0;
  double time_step = 0;  // or 0
  double gauge_every = 0;
  double frame_every = 0;
  float manning = 0;
  float infiltration = 0;
  float dry_depth = 0;
  std::uint32_t feeds = 0;
  bool has_roughness = false;
  bool has_infiltration = false;
  bool has_masks = false;
  bool has_hazard = false;
  bool has_peak_time = false;
  bool has_time_flooded = false;
  bool has_requirements = false;
  bool needs_all = false;  // of the problem for its declarations, as with structures
};

}  // namespace flood
