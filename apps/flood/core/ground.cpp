#include "core/ground.hpp"

#include <algorithm>
#include <cstring>

#include "core/parallel.hpp"
#include "core/resumed_water.hpp"

namespace flood {
namespace {

// Calls `action(row, left, some of the field's values from there)` for a window inside the grid, on
// all threads and in little memory.
template <class Action>
void for_each_run(const Field& field, const Window& window, Action action) {
  for_each_part(window, [&](const Window& part) {
    std::vector<float> values(part.size());
    field(part, values);
    for (Index row = part.top; row < part.bottom; ++row)
      action(row, part.left,
             std::span(values).subspan((row - part.top) * part.columns(), part.columns()));
  });
}

void read_into(const Plane<float>& plane, const Field& field) {
  for_each_run(field, plane.window, [&](Index row, Index left, std::span<const float> values) {
    std::ranges::copy(values, plane.at(row, left));
  });
}

template <class T>
void fill(const Plane<T>& plane, T value) {
  for (Index row = plane.window.top; row < plane.window.bottom; ++row) {
    std::fill_n(plane.at(row, plane.window.left), plane.window.columns(), value);
  }
}

void read_initial_depth(const Problem& problem, const Plane<const float>& bed,
                        const Plane<float>& depth) {
  problem.initial_depth ? read_into(depth, problem.initial_depth) : fill(depth, 0.0F);
  const std::optional<float> level = problem.initial_level;
  for_each_cell(depth.window, [&](Index row, Index column) {
    const float height = *bed.at(row, column);
    float& value = *depth.at(row, column);
    value = height >= kWall ? 0 : std::max(0.0F, level ? *level - height : value);
  });
}

void read_earlier_faces(const EarlierState& earlier, const Water& water) {
  read_into(water.east, earlier.east);
  read_into(water.south, earlier.south);
  if (!earlier.east_velocity) return;
  read_into(water.east_velocity, earlier.east_velocity);
  read_into(water.south_velocity, earlier.south_velocity);
}

// A face needs the cells on both its sides, which need not be this worker's.
void fit_earlier_faces(const Problem& problem, const Plane<const float>& own_bed, const Water& own,
                       const Window& cells) {
  const PlaneBuffer around(cells.grown(1), 2);
  const Plane<float> bed = around.plane(0);
  const Plane<float> depth = around.plane(1);
  fill(bed, kWall);
  const Window known = cells.grown(1) & own.depth.window;
  for (Index row = known.top; row < known.bottom; ++row) {
    std::copy_n(own_bed.at(row, known.left), known.columns(), bed.at(row, known.left));
    std::copy_n(own.depth.at(row, known.left), known.columns(), depth.at(row, known.left));
  }
  for (const Window& side : (cells.grown(1) & problem.grid()).around(known)) {
    if (side.empty()) continue;
    read_bed(problem, bed.part(side));
    read_initial_depth(problem, bed, depth.part(side));
  }
  const auto fit = problem.earlier.east_velocity ? fit_faces : derive_faces;
  fit(bed, depth, own, cells, problem.dry_depth);
}

}  // namespace

bool GroundView::has_mask_in(const Window& window) const {
  if (!masks.data || window.empty()) return false;
  for (Index row = window.top; row < window.bottom; ++row) {
    // Each cell against the next, which the C library does in vectors.
    const CoastPlace* const cells = masks.at(row, window.left);
    if (*cells || std::memcmp(cells, cells + 1, (window.columns() - 1) * sizeof *cells) != 0)
      return true;
  }
  return false;
}

bool has_masks(const Problem& problem) {
  return std::ranges::any_of(problem.levels, [](const Level& level) { return !level.edge; });
}

void read_bed(const Problem& problem, const Plane<float>& bed) { read_into(bed, problem.bed); }

void read_roughness(const Problem& problem, const Plane<float>& roughness) {
  for_each_run(problem.manning_field, roughness.window,
               [&](Index row, Index left, std::span<const float> values) {
                 std::ranges::transform(values, roughness.at(row, left),
                                        [](float manning) { return manning * manning; });
               });
}

void read_infiltration(const Problem& problem, const Plane<float>& rates) {
  read_into(rates, problem.infiltration_field);
}

void read_masks(const Problem& problem, const Plane<CoastPlace>& masks) {
  fill(masks, CoastPlace());
  std::size_t first_point = 0;
  for (const Level& level : problem.levels) {
    const auto mark_row = [&](Index row, Index left, std::span<const float> values) {
      for (Index column = left; const float value : values) {
        if (value != 0) *masks.at(row, column) = nearest_place(level, first_point, row, column);
        ++column;
      }
    };
    if (!level.edge) for_each_run(level.mask, masks.window, mark_row);
    first_point += level.points.size();
  }
}

void read_initial_water(const Problem& problem, const Plane<const float>& bed, const Water& water) {
  for_each_part(water.depth.window, [&](const Window& part) {
    read_initial_depth(problem, bed, water.depth.part(part));
    if (problem.earlier.east) read_earlier_faces(problem.earlier, water.part(part));
  });
  if (!problem.earlier.east) return;
  for_each_part(water.depth.window,
                [&](const Window& part) { fit_earlier_faces(problem, bed, water, part); });
}

void read_earlier_peaks(const Problem& problem, const Peaks& peaks, const HazardPeaks& hazards) {
  const EarlierState& earlier = problem.earlier;
  if (earlier.greatest_depth) read_into(peaks.greatest_depth, earlier.greatest_depth);
  if (earlier.arrival_time) read_into(peaks.arrival_time, earlier.arrival_time);
  if (earlier.peak_time) read_into(peaks.peak_time, earlier.peak_time);
  if (earlier.time_flooded) read_into(peaks.time_flooded, earlier.time_flooded);
  if (earlier.peak_height && problem.records.peak_height)
    read_into(peaks.peak_height, earlier.peak_height);
  if (earlier.greatest_speed) read_into(hazards.speed, earlier.greatest_speed);
  if (earlier.greatest_hazard) read_into(hazards.hazard, earlier.greatest_hazard);
}

Ground::Ground(const Problem& problem, const Window& window)
    : bed_(window, 1),
      roughness_(problem.manning_field ? window : Window{}, 1),
      infiltration_(problem.infiltration_field ? window : Window{}, 1),
      masks_(has_masks(problem) ? window.size() : 0),
      view_{.bed = bed_.plane(0),
            .uniform_roughness = problem.manning * problem.manning,
            .uniform_infiltration = problem.infiltration} {
  fill(bed_.plane(0), kWall);
  read_bed(problem, bed_.plane(0).part(problem.grid()));
  if (problem.manning_field) {
    read_roughness(problem, roughness_.plane(0).part(problem.grid()));
    view_.roughness = roughness_.plane(0);
  }
  if (problem.infiltration_field) {
    read_infiltration(problem, infiltration_.plane(0).part(problem.grid()));
    view_.infiltration = infiltration_.plane(0);
  }
  if (has_masks(problem)) {
    const Plane<CoastPlace> masks{masks_.data(), window};
    read_masks(problem, masks.part(problem.grid()));
    view_.masks = masks;
  }
}

void Ground::fill_initial(const Problem& problem, const Water& water) const {
  const Window& window = view_.bed.window;
  for (const Plane<float>& plane : water.planes()) fill(plane.part(window), 0.0F);
  read_initial_water(problem, view_.bed, water.part(window & problem.grid()));
}

}  // namespace flood
