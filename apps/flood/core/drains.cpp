#include "core/drains.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/river_slopes.hpp"

namespace flood {
namespace {

// What leaves in a step, where `leaving(left)` goes by the depth that is left. With the depth
// before, a longer step would draw the edge down. This is the Illinois form of false position.
template <class Leaving>
float drop_from(float depth, Leaving leaving) {
  constexpr int kMostTries = 30;
  constexpr float kTolerance = 1e-3F;
  const auto excess = [&](float drop) { return drop - leaving(depth - drop); };
  float other = 0;
  float other_excess = excess(other);
  float drop = std::min(-other_excess, depth);
  if (drop == 0) return 0;
  float drop_excess = excess(drop);
  if (drop_excess <= 0) return drop;
  for (int tries = 0; tries < kMostTries && std::abs(drop_excess) > kTolerance * drop; ++tries) {
    const float next = drop + (other - drop) * (drop_excess / (drop_excess - other_excess));
    const float next_excess = excess(next);
    if ((next_excess > 0) == (drop_excess > 0)) {
      other_excess /= 2;
    } else {
      other = drop;
      other_excess = drop_excess;
    }
    drop = next;
    drop_excess = next_excess;
  }
  return drop;
}

// The flows through an outlet's cell, in m2/s and without their signs.
struct Current {
  float outward = 0;  // that enters, toward the open side
  float along = 0;    // that enters or leaves, whichever is more
};

Current current_at(const Outlet& outlet, const WaterView& old) {
  const auto& [row, column, side, outflow, bed] = outlet;
  const std::array eastward{*old.east.at(row, column - 1), *old.east.at(row, column)};
  const std::array southward{*old.south.at(row - 1, column), *old.south.at(row, column)};
  const auto net = [](float first, float second) {
    return std::abs(std::max(first, 0.0F) + std::min(second, 0.0F));
  };
  const auto& across = rows_toward(side) == 0 ? eastward : southward;
  const auto& along = rows_toward(side) == 0 ? southward : eastward;
  return {net(across[0], across[1]), std::max(net(along[0], along[1]), net(along[1], along[0]))};
}

float drop_at(const Drain& drain, const scheme::Coefficients& step, float roughness,
              const WaterView& old, float depth) {
  const auto conveyance = [&](float left) { return left * speed_at_unit_slope(left, roughness); };
  if (drain.rating) {
    return drop_from(depth, [&](float left) {
      const double root = drain.rating->root_of_slope(double{drain.outlet.bed} + left);
      return step.courant * conveyance(left) * static_cast<float>(root);
    });
  }
  // The whole current is Manning's, and only its part across the side leaves. So a river may run
  // along an open side. But water that is backed up there leaves, wherever it has come from.
  const Current current = current_at(drain.outlet, old);
  const float squared_along = current.along * current.along;
  const float cosine =
      squared_along > 0
          ? current.outward / std::sqrt(current.outward * current.outward + squared_along)
          : 1;
  return drop_from(depth, [&](float left) {
    const float whole = conveyance(left) * drain.root_of_slope;
    const float backed_up = std::sqrt(std::max(whole * whole - 2 * squared_along, 0.0F));
    return step.courant * std::max(whole * cosine, backed_up);
  });
}

// What a cell's depth has lost by rounding as the water moved.
Volume rounded_away(const scheme::Coefficients& step, const WaterView& old, Index row,
                    Index column) {
  const auto moved = [&](const float* flow) { return scheme::moved_by(step, *flow); };
  const float gain = (moved(old.east.at(row, column - 1)) - moved(old.east.at(row, column))) +
                     (moved(old.south.at(row - 1, column)) - moved(old.south.at(row, column)));
  const float before = *old.depth.at(row, column);
  return volume_of(before) + volume_of(gain) - volume_of(before + gain);
}

}  // namespace

void Drains::for_each_in(const Window& box, const auto& action) const {
  const auto row_of = [](const Drain& drain) { return drain.outlet.row; };
  for (const auto& square : squares_) {
    if ((square->bounds & box).empty()) continue;
    for (auto drain = std::ranges::lower_bound(square->drains, box.top, {}, row_of);
         drain != square->drains.end() && row_of(*drain) < box.bottom; ++drain) {
      const Outlet& outlet = drain->outlet;
      if (box.contains(outlet.row, outlet.column)) action(*drain, outlet.row, outlet.column);
    }
  }
}

Volume Drains::drain(const scheme::Coefficients& step, const GroundView& ground,
                     const WaterView& old, const Plane<float>& depth, const Window& box) const {
  Volume lost = 0;
  const float* last_rounded = nullptr;  // a cell may have several drains
  for_each_in(box, [&](const Drain& drain, Index row, Index column) {
    float& value = *depth.at(row, column);
    if (value < step.dry_depth) return;
    const float drop = drop_at(drain, step, ground.roughness_at(row, column), old, value);
    const float left = std::max(0.0F, value - drop);
    lost += volume_of(value) - volume_of(left);
    // A depth is rounded as it rises past a power of two. A steady outlet can do that in every
    // step.
    if (std::ilogb(left) < std::ilogb(value) && std::exchange(last_rounded, &value) != &value)
      lost += rounded_away(step, old, row, column);
    value = left;
  });
  return lost;
}

bool Drains::lie_in(const Window& box) const {
  bool found = false;
  for_each_in(box, [&](const Drain&, Index, Index) { found = true; });
  return found;
}

float Drains::greatest_depth(const Plane<const float>& depth, const Window& box) const {
  float greatest = 0;
  for_each_in(box, [&](const Drain&, Index row, Index column) {
    greatest = std::max(greatest, *depth.at(row, column));
  });
  return greatest;
}

std::shared_ptr<const Drains> Outflows::drains_in(const Window& cells) {
  if (cells == asked_) return answer_;
  auto drains = std::make_shared<Drains>();
  const Window inside = cells & problem_.grid();
  const Window first = slope_square_at(inside.top, inside.left);
  for (Index top = first.top; top < inside.bottom; top += kSlopeSquareSide) {
    for (Index left = first.left; left < inside.right; left += kSlopeSquareSide) {
      auto& square = squares_[{top, left}];
      if (!square)
        square = std::make_shared<Drains::Square>(read_square(slope_square_at(top, left)));
      if (!square->drains.empty()) drains->add(square);
    }
  }
  asked_ = cells;
  return answer_ = std::move(drains);
}

Drains::Square Outflows::read_square(const Window& square) {
  const std::vector<Outlet> outlets = find_outlets(problem_, square);
  std::vector<RiverSlope> slopes;
  Drains::Square found;
  for (const Outlet& outlet : outlets) {
    const Outflow& outflow = problem_.outflows[outlet.outflow];
    Drain drain{outlet};
    if (outflow.rating) {
      auto& rating = ratings_[outlet.outflow];
      if (!rating) rating = std::make_shared<Rating>(problem_, outlet.outflow);
      drain.rating = rating;
    } else if (outflow.slope) {
      drain.root_of_slope = std::sqrt(*outflow.slope);
    } else {
      if (slopes.empty()) slopes = river_slopes(problem_, outlets);
      drain.root_of_slope = std::sqrt(slopes[found.drains.size()].slope);
    }
    found.drains.push_back(std::move(drain));
    found.bounds =
        found.bounds | Window{outlet.row, outlet.column, outlet.row + 1, outlet.column + 1};
  }
  return found;
}

}  // namespace flood
