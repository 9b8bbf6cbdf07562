#include "core/ground.hpp"

#include <algorithm>

#include "core/region.hpp"

namespace flood {
namespace {

// Fields are read in bands of about this many cells, which bounds the copy.
constexpr Index kBandCells = 1 << 16;

Plane<const float> read_only(const Plane<float>& plane) {
  return {plane.data, plane.window, plane.stride};
}

void read_into(const Plane<float>& plane, const Field& field, const Window& grid, float outside) {
  const Window& window = plane.window;
  const Window inside = window & grid;
  for (const Window& part : Region(window, inside).parts()) {
    for (Index row = part.top; row < part.bottom; ++row) {
      std::fill_n(plane.at(row, part.left), part.columns(), outside);
    }
  }
  std::vector<float> values;
  const Index band_rows = kBandCells / (inside.columns() + 1) + 1;
  for (Index top = inside.top; top < inside.bottom; top += band_rows) {
    const Window band = inside.rows_between(top, top + band_rows);
    values.resize(band.size());
    field(band, values);
    for (Index row = band.top; row < band.bottom; ++row) {
      std::copy_n(&values[(row - top) * band.columns()], band.columns(), plane.at(row, band.left));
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
    : planes_(window, problem.manning_field ? 2 : 1),
      bed_(read_only(planes_.plane(0))),
      uniform_roughness_(problem.manning * problem.manning) {
  read_into(planes_.plane(0), problem.bed, problem.grid(), kWall);
  if (!problem.manning_field) return;
  const Plane<float> roughness = planes_.plane(1);
  read_into(roughness, problem.manning_field, problem.grid(), problem.manning);
  for (Index row = window.top; row < window.bottom; ++row) {
    for (float& value : std::span(roughness.at(row, window.left), window.columns())) value *= value;
  }
  roughness_ = read_only(roughness);
}

void Ground::fill_initial(const Problem& problem, const Water& water) const {
  const Window& window = bed_.window;
  const bool given = problem.initial_depth && !problem.initial_level;
  if (given) read_into(water.depth, problem.initial_depth, problem.grid(), 0);
  for (Index row = window.top; row < window.bottom; ++row) {
    const float* bed = bed_.at(row, window.left);
    float* depth = water.depth.at(row, window.left);
    for (Index at = 0; at < window.columns(); ++at) {
      if (!given) depth[at] = problem.initial_level ? *problem.initial_level - bed[at] : 0;
      depth[at] = bed[at] >= kWall ? 0 : std::max(0.0F, depth[at]);
    }
    std::fill_n(water.east.at(row, window.left), window.columns(), 0.0F);
    std::fill_n(water.south.at(row, window.left), window.columns(), 0.0F);
  }
}

}  // namespace flood
