#include "output/normal_water.hpp"

#include "output/overview.hpp"

namespace flood {

std::vector<float> normal_water_in(const Scenario& scenario, const FinalCells& cells) {
  const Window& window = cells.window();
  std::vector<float> marks(window.size());
  if (scenario.normal_water) {
    scenario.normal_water(window, marks);
    for (float& mark : marks) mark = mark >= kLeastShownDepth ? 1 : 0;
    return marks;
  }
  // What was flooded at time 0.
  const auto is_normal = [least = scenario.problem.arrival_depth](float peak, float arrival) {
    return (arrival == 0 ? peak : 0) >= least ? 1.0F : 0.0F;
  };
  for (Index row = window.top; row < window.bottom; ++row) {
    std::transform(cells.greatest_depth.at(row, window.left),
                   cells.greatest_depth.at(row, window.right),
                   cells.arrival_time.at(row, window.left),
                   &marks[(row - window.top) * window.columns()], is_normal);
  }
  return marks;
}

}  // namespace flood
