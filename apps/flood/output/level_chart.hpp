#pragma once

#include "input/scenario.hpp"
#include "output/canvas.hpp"

namespace flood {

// A gauge's levels at the times of the reports, as real heights.
struct GaugeLevels {
  std::vector<double> times;
  std::vector<double> levels;                // or an ensemble's median
  std::vector<std::vector<double>> members;  // of an ensemble
  bool stays_dry = false;
  std::vector<std::optional<double>> warned_at;  // when each member first reached the warning level
};

// Fills the frame with the chart of one of the scenario's gauges, which has at least two times.
void draw_level_chart(Canvas& canvas, const Frame& frame, const Scenario& scenario,
                      std::size_t gauge, const GaugeLevels& levels, const Colour& colour);

}  // namespace flood
