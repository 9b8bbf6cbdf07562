#include "core/outflow.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/grains.hpp"

namespace flood {
namespace {

// Beyond an outflow the ground goes on falling as it does at the edge, or else this steeply.
constexpr float kFlatSlope = 0.001F;

// What leaves in a step, by the depth that is left. With the depth before, a longer step would draw
// the edge down. `fall` is over one cell, and the water enters along the edge at `entry`.
float outflow_from(const scheme::Coefficients& step, float depth, float roughness, float fall,
                   float entry) {
  constexpr int kNewtonSteps = 3;
  const float half_entry = 0.5F * entry * entry;
  float drop = 0;
  for (int newton_step = 0; newton_step < kNewtonSteps; ++newton_step) {
    const float left = depth - drop;
    // The outward speed times the whole speed.
    const float product = step.gravity * fall / scheme::drag_of(step, left, roughness);
    const float speed =
        product / std::sqrt(half_entry + std::sqrt(half_entry * half_entry + product * product));
    const float leaving = step.courant * left * speed;
    drop += (leaving - drop) / (1 + 5 * leaving / (3 * left));
  }
  return std::min(drop, depth / 2);
}

// The velocities along an edge at a cell's two faces, the west or north one first.
std::pair<float, float> along_edge(const WaterView& old, bool is_row, Index row, Index column) {
  return is_row
             ? std::pair(*old.east_velocity.at(row, column - 1), *old.east_velocity.at(row, column))
             : std::pair(*old.south_velocity.at(row - 1, column),
                         *old.south_velocity.at(row, column));
}

}  // namespace

Outflow::Outflow(const Problem& problem, Edge edge)
    : cells_(cells_on(edge, problem.grid())),
      down_((edge == Edge::kNorth) - (edge == Edge::kSouth)),
      across_((edge == Edge::kWest) - (edge == Edge::kEast)),
      cell_size_(static_cast<float>(problem.cell_size)),
      band_(cells_.grown(1) & problem.grid()),
      beds_(band_.size()) {
  read_bed(problem, {beds_.data(), band_});
}

float Outflow::bed_at(Index row, Index column) const {
  return band_.contains(row, column) ? *Plane<const float>{beds_.data(), band_}.at(row, column)
                                     : kWall;
}

float Outflow::slope_at(const WaterView& old, Index row, Index column) const {
  const Index inner_row = row + down_;
  const Index inner_column = column + across_;
  const float own = bed_at(row, column);
  const float inner = bed_at(inner_row, inner_column);
  if (inner >= kWall) return kFlatSlope;
  const float slope = inner > own ? (inner - own) / cell_size_ : kFlatSlope;

  const bool is_row = down_ != 0;
  const float outward = -static_cast<float>(down_ + across_) *
                        *(is_row ? old.south_velocity : old.east_velocity)
                             .at(std::min(row, inner_row), std::min(column, inner_column));
  const auto [first, second] = along_edge(old, is_row, inner_row, inner_column);
  const float along = std::abs(0.5F * (first + second));
  if (outward <= 0 || along == 0) return slope;

  const Index upstream = first + second > 0 ? -1 : 1;
  const auto beside = [&](Index y, Index x) {
    return is_row ? bed_at(y, x + upstream) : bed_at(y + upstream, x);
  };
  const float own_beside = beside(row, column);
  const float inner_beside = beside(inner_row, inner_column);
  if (std::max(own_beside, inner_beside) >= kWall) return slope;
  const float fall_out = 0.5F * ((inner - own) + (inner_beside - own_beside));
  const float fall_along = 0.5F * ((inner_beside - inner) + (own_beside - own));
  const float followed = (fall_out * outward + fall_along * along) * outward /
                         (outward * outward + along * along) / cell_size_;
  return std::min(slope, followed > 0 ? followed : kFlatSlope);
}

Volume Outflow::drain(const scheme::Coefficients& step, const GroundView& ground,
                      const WaterView& old, const Plane<float>& depths, const Window& box) const {
  Volume lost = 0;
  for_each_cell(cells_ & box, [&](Index row, Index column) {
    float& depth = *depths.at(row, column);
    if (depth < step.dry_depth) return;
    const auto [first, second] = along_edge(old, down_ != 0, row, column);
    const float drop =
        outflow_from(step, depth, ground.roughness_at(row, column),
                     cell_size_ * slope_at(old, row, column), std::max({first, -second, 0.0F}));
    const float rounder = 1.5F * scheme::grain_scale(depth);
    const float left = std::max(0.0F, depth - ((drop + rounder) - rounder));
    lost += volume_of(std::exchange(depth, left)) - volume_of(left);
  });
  return lost;
}

}  // namespace flood
