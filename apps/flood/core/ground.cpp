#include "core/ground.hpp"

#include <algorithm>
#include <cstring>

#include "core/region.hpp"

namespace flood {
namespace {

Plane<const float> read_only(const Plane<float>& plane) {
  return {plane.data, plane.window, plane.stride};
}

// The memory between the plane's rows is overwritten too.
void read_into(const Plane<float>& plane, const Field& field, const Window& grid, float outside) {
  const Window inside = plane.window & grid;
  if (!inside.empty()) field(inside, {plane.data, inside.size()});
  // Spread the rows out in place, the last one first.
  const Plane<float> packed{plane.data, inside};
  for (Index row = inside.bottom - 1; row >= inside.top; --row) {
    std::memmove(plane.at(row, inside.left), packed.at(row, inside.left),
                 inside.columns() * sizeof(float));
  }
  for (const Window& part : Region(plane.window, inside).parts()) {
    for (Index row = part.top; row < part.bottom; ++row) {
      std::fill_n(plane.at(row, part.left), part.columns(), outside);
    }
  }
}

}  // namespace

std::vector<float> read_field(const Field& field, const Window& grid, const Window& window,
                              float outside) {
  std::vector<float> values(window.size());
  read_into({values.data(), window}, field, grid, outside);
  return values;
}

Ground::Ground(const Problem& problem, const Window& window)
    : bed_buffer_(window, 1),
      roughness_buffer_(problem.manning_field ? window : Window{}, 1),
      bed_(read_only(bed_buffer_.plane(0))),
      uniform_roughness_(problem.manning * problem.manning) {
  read_into(bed_buffer_.plane(0), problem.bed, problem.grid(), kWall);
  if (!problem.manning_field) return;
  const Plane<float> roughness = roughness_buffer_.plane(0);
  read_into(roughness, problem.manning_field, problem.grid(), problem.manning);
  for (Index row = window.top; row < window.bottom; ++row) {
    for (float& value : std::span(roughness.at(row, window.left), window.columns())) value *= value;
  }
  roughness_ = read_only(roughness);
}

void Ground::fill_initial(const Problem& problem, const Water& water) const {
  const Window& window = bed_.window;
  const PlaneBuffer given(window, 1);
  if (problem.initial_depth) read_into(given.plane(0), problem.initial_depth, problem.grid(), 0);
  const std::optional<float> level = problem.initial_level;
  for (Index row = window.top; row < window.bottom; ++row) {
    const float* bed = bed_.at(row, window.left);
    std::transform(bed, bed + window.columns(), given.plane(0).at(row, window.left),
                   water.depth.at(row, window.left), [level](float height, float depth) {
                     return height >= kWall ? 0 : std::max(0.0F, level ? *level - height : depth);
                   });
    std::fill_n(water.east.at(row, window.left), window.columns(), 0.0F);
    std::fill_n(water.south.at(row, window.left), window.columns(), 0.0F);
  }
}

}  // namespace flood
