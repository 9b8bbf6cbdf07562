#include "core/rating.hpp"

#include <algorithm>
#include <cmath>

#include "core/ground.hpp"
#include "core/outlets.hpp"
#include "core/scheme.hpp"

namespace flood {

Rating::Rating(const Problem& problem, std::size_t outflow)
    : discharges_(problem.outflows[outflow].rating.value_or(Series::constant(0))) {
  const std::vector<Outlet> outlets = outlets_of(problem, outflow);

  // Close together near the bed, where the conveyance grows fastest.
  constexpr int kLevels = 512;
  constexpr double kLeastRange = 0.01;  // m
  const double lowest = std::ranges::min(outlets, {}, &Outlet::bed).bed;
  const double range = std::max(discharges_.times.back() - lowest, kLeastRange);
  for (int level = 1; level <= kLevels; ++level)
    conveyances_.times.push_back(lowest + range * level * level / (kLevels * kLevels));
  conveyances_.values.resize(kLevels);
  for (const Outlet& outlet : outlets) {
    float roughness = problem.manning * problem.manning;
    if (problem.manning_field) {
      const Window cell{outlet.row, outlet.column, outlet.row + 1, outlet.column + 1};
      read_roughness(problem, {&roughness, cell});
    }
    for (int level = 0; level < kLevels; ++level) {
      const auto depth = static_cast<float>(std::max(conveyances_.times[level] - outlet.bed, 0.0));
      conveyances_.values[level] +=
          problem.cell_size * depth * speed_at_unit_slope(depth, roughness);
    }
  }
}

double Rating::root_of_slope(double level) const {
  const double known = std::clamp(level, discharges_.times.front(), discharges_.times.back());
  return discharges_.at(known) / conveyances_.at(known);
}

// By the scheme's own friction, so that uniform flow leaves at exactly the depth that it has.
float speed_at_unit_slope(float depth, float roughness) {
  constexpr float kLeastDepth = 1e-6F;
  static const scheme::Coefficients kUnitStep(1, 1, kLeastDepth);
  return std::sqrt(kUnitStep.gravity / scheme::drag_of(kUnitStep, depth, roughness));
}

}  // namespace flood
