#include <algorithm>
#include <array>
#include <cmath>

#include "riemann.hpp"
#include "solver.hpp"

namespace godunov {
namespace {

constexpr double kCourant = 0.45;

// Minmod at a steepness of 1, and the monotonized central slope at 2.
double limited(double before, double after, double steepness) {
  if (before * after <= 0) return 0;
  const double least = std::min(std::abs(before), std::abs(after));
  return std::copysign(std::min(steepness * least, std::abs(before + after) / 2), before);
}

struct Water {
  double depth = 0;
  std::array<double, 2> flow{};  // east and south

  double speed(int axis) const { return depth < kDry ? 0 : flow[axis] / depth; }
};

class SecondOrder final : public Solver {
 public:
  explicit SecondOrder(const Basin& basin) : basin_(basin), bed_(basin.bed) {
    for (const double depth : basin.depth) water_.push_back({depth});
    for (const int axis : {0, 1}) {
      slopes_[axis].resize(basin.size());
      fluxes_[axis].resize(basin.size());
    }
  }

  double longest_step() const override {
    double fastest = 1;  // m/s, for the first water on dry ground
    for (const Water& water : water_) {
      const double current = std::max(std::abs(water.speed(0)), std::abs(water.speed(1)));
      fastest = std::max(fastest, current + std::sqrt(kGravity * water.depth));
    }
    return kCourant * basin_.cell_size / fastest;
  }

  void step(double length) override {
    const std::vector<Water> old = water_;
    stage(length);
    stage(length);
    for (Index cell = 0; cell < basin_.size(); ++cell) {
      Water& water = water_[cell];
      water.depth = (water.depth + old[cell].depth) / 2;
      for (const int axis : {0, 1})
        water.flow[axis] = water.depth < kDry ? 0 : (water.flow[axis] + old[cell].flow[axis]) / 2;
    }
  }

  double depth(Index cell) const override { return water_[cell].depth; }

 private:
  State centre(Index cell, int axis) const {
    const Water& water = water_[cell];
    return {bed_[cell] + water.depth, water.depth, water.speed(axis), water.speed(1 - axis)};
  }

  State slope_of(Index cell, int axis) const {
    if (!basin_.is_free(cell) || depth(cell) < kDry) return {};
    const Index before = cell - basin_.next(axis);
    const Index after = cell + basin_.next(axis);
    const State here = centre(cell, axis);
    if (!basin_.is_ground(before) || !basin_.is_ground(after)) {
      // Beside a wall: level for a lake, and parallel to the bed for a sheet.
      const Index other = basin_.is_ground(before) ? before : after;
      if (depth(other) < kDry) return {};
      const double sign = other > cell ? 1 : -1;
      return {sign * limited(centre(other, axis).level - here.level, bed_[other] - bed_[cell], 1)};
    }
    const auto beside = [&](Index other) {
      const State state = centre(other, axis);
      return basin_.is_held[other] ? State{state.level, state.depth, here.normal, here.along}
                                   : state;
    };
    const State first = beside(before);
    const State last = beside(after);
    const double rise_before = bed_[cell] - bed_[before];
    const double rise_after = bed_[after] - bed_[cell];
    // Steeper slopes than minmod's could dam water that is thinner than the bed is rough.
    const double rough = std::max(std::abs(rise_before), std::abs(rise_after));
    const double steepness =
        std::clamp(std::min({first.depth, here.depth, last.depth}) / (rough + kDry), 1.0, 1.5);
    const auto of = [&](double State::*field) {
      return limited(here.*field - first.*field, last.*field - here.*field, steepness);
    };
    State slope{of(&State::level), of(&State::depth), of(&State::normal), of(&State::along)};
    // Together, the two slopes must not tilt a crest or a ledge that is flat.
    const double most = limited(rise_before, rise_after, 2);
    const double tilt = slope.level - slope.depth;
    const double excess = tilt - std::clamp(tilt, std::min(most, 0.0), std::max(most, 0.0));
    const double of_level = limited(excess, slope.level, 1);
    slope.level -= of_level;
    slope.depth += excess - of_level;
    return slope;
  }

  // So far from the cell's centre, in cells.
  State within(Index cell, int axis, double way) const {
    const State here = centre(cell, axis);
    const State& slope = slopes_[axis][cell];
    return {here.level + way * slope.level, here.depth + way * slope.depth,
            here.normal + way * slope.normal, here.along + way * slope.along};
  }

  // What a wall or a held cell is to the free water `inner`. `outward` is 1 or -1.
  State ghost(Index cell, const State& inner, double outward) const {
    if (!basin_.is_ground(cell)) return {inner.level, inner.depth, -inner.normal, inner.along};
    const double held = depth(cell);
    if (held < kDry) return {bed_[cell]};
    // It has the discharge of the free water, and enters no faster than critical flow.
    if (outward * inner.normal >= 0)
      return {bed_[cell] + held, held, inner.normal * std::min(inner.depth / held, 1.0)};
    const double speed = std::min(std::abs(inner.normal) * std::min(1.5 * inner.depth / held, 1.0),
                                  std::sqrt(kGravity * held * 2 / 3));
    const double left = held - speed * speed / (2 * kGravity);
    return {bed_[cell] + left, left, -outward * speed};
  }

  Flux flux_after(Index cell, int axis) const {
    const Index next = cell + basin_.next(axis);
    if (depth(cell) < kDry && depth(next) < kDry) return {};
    if (!basin_.is_free(cell) && !basin_.is_free(next)) return {};
    const State first = within(cell, axis, 0.5);
    const State second = within(next, axis, -0.5);
    return flux_between(basin_.is_free(cell) ? first : ghost(cell, second, -1),
                        basin_.is_free(next) ? second : ghost(next, first, 1));
  }

  // No cell gives more than it has.
  void limit_gifts(Index cell, double ratio) {
    std::array<double*, 4> gifts{};
    double given = 0;
    for (auto gift = gifts.begin(); const int axis : {0, 1}) {
      double& after = fluxes_[axis][cell].mass;
      double& before = fluxes_[axis][cell - basin_.next(axis)].mass;
      if (after > 0) *gift++ = &after;
      if (before < 0) *gift++ = &before;
      given += ratio * (std::max(after, 0.0) - std::min(before, 0.0));
    }
    if (given <= depth(cell)) return;
    for (double* gift : gifts) {
      if (gift != nullptr) *gift *= depth(cell) / given;
    }
  }

  Water moved(Index cell, double length) const {
    const double ratio = length / basin_.cell_size;
    const std::array before{fluxes_[0][cell - 1], fluxes_[1][cell - basin_.columns]};
    const std::array after{fluxes_[0][cell], fluxes_[1][cell]};
    const double given = (after[0].mass - before[0].mass) + (after[1].mass - before[1].mass);
    Water water{std::max(depth(cell) - ratio * given + basin_.gain[cell] * length, 0.0)};
    if (water.depth < kDry) return water;
    for (const int axis : {0, 1}) {
      const Flux& from = before[1 - axis];
      const Flux& to = after[1 - axis];
      const double rise = slopes_[axis][cell].level - slopes_[axis][cell].depth;
      water.flow[axis] =
          water_[cell].flow[axis] -
          ratio * ((after[axis].first - before[axis].second) +
                   (to.mass * to.along - from.mass * from.along) + kGravity * depth(cell) * rise);
    }
    const double drag = length * kGravity * basin_.manning * basin_.manning /
                        (water.depth * water.depth * std::cbrt(water.depth));
    const double kept =
        2 / (1 + std::sqrt(1 + 4 * drag * std::hypot(water.flow[0], water.flow[1])));
    for (double& flow : water.flow) flow *= kept;
    return water;
  }

  void stage(double length) {
    const Index last = basin_.size() - basin_.columns;
    for (const int axis : {0, 1}) {
      for (Index cell = 0; cell < last; ++cell) slopes_[axis][cell] = slope_of(cell, axis);
      for (Index cell = 0; cell < last; ++cell) fluxes_[axis][cell] = flux_after(cell, axis);
    }
    for (Index cell = 0; cell < last; ++cell) {
      if (basin_.is_free(cell)) limit_gifts(cell, length / basin_.cell_size);
    }
    for (Index cell = 0; cell < last; ++cell) {
      if (basin_.is_free(cell)) water_[cell] = moved(cell, length);
    }
  }

  const Basin& basin_;
  const Array& bed_;
  std::vector<Water> water_;
  std::array<std::vector<State>, 2> slopes_;  // across a cell, along each axis
  std::array<std::vector<Flux>, 2> fluxes_;   // east and south of each cell
};

}  // namespace

std::unique_ptr<Solver> second_order_solver(const Basin& basin) {
  return std::make_unique<SecondOrder>(basin);
}

}  // namespace godunov
