#include <array>

#include "roe.hpp"
#include "solver.hpp"

namespace godunov {
namespace {

constexpr float kDryDepth = 0.001F;
constexpr double kCourant = 0.8;  // the speeds are those of the step before

class FirstOrder final : public Solver {
 public:
  explicit FirstOrder(const Basin& basin)
      : basin_(basin),
        roughness_(static_cast<float>(basin.manning * basin.manning)),
        cells_(basin.size()),
        derived_(basin.size()),
        faces_{std::vector<roe::Face>(basin.size()), std::vector<roe::Face>(basin.size())} {
    for (Index cell = 0; cell < basin.size(); ++cell) {
      cells_[cell].depth = static_cast<float>(basin.depth[cell]);
      cells_[cell].speed = 3 * std::sqrt(roe::kG * cells_[cell].depth);
    }
  }

  double longest_step() const override {
    constexpr float kLeastSpeed = 2;  // m/s, for the first water on dry ground
    const float fastest = std::ranges::max(cells_, {}, &roe::Next::speed).speed;
    return kCourant * basin_.cell_size / std::max(fastest, kLeastSpeed);
  }

  void step(double length) override {
    const roe::Step step(length, basin_.cell_size, kDryDepth);
    for (Index at = 0; at < basin_.size(); ++at) {
      const roe::Next& cell = cells_[at];
      derived_[at] = roe::derive(step, cell.depth, cell.east, cell.south, roughness_);
    }
    for (const int axis : {0, 1}) {
      for (Index at = 0; at + basin_.columns < basin_.size(); ++at)
        faces_[axis][at] = roe::step_face(step, side(at, axis), side(at + basin_.next(axis), axis));
    }
    for (Index at = 0; at < basin_.size(); ++at) {
      if (!basin_.is_ground(at)) continue;
      roe::Next& cell = cells_[at];
      cell = roe::step_cell(step, cell.depth, cell.east, cell.south, derived_[at].quarter_drag,
                            roughness_, faces_[0][at - 1], faces_[0][at],
                            faces_[1][at - basin_.columns], faces_[1][at]);
      cell.depth += static_cast<float>(basin_.gain[at] * length);
      if (basin_.is_held[at]) hold(cell, static_cast<float>(basin_.depth[at]));
    }
  }

  double depth(Index cell) const override { return cells_[cell].depth; }

 private:
  roe::Side side(Index at, int axis) const {
    const roe::Derived& derived = derived_[at];
    const std::array halves{derived.half_east, derived.half_south};
    return {static_cast<float>(basin_.bed[at]),
            cells_[at].depth,
            axis == 0 ? cells_[at].east : cells_[at].south,
            halves[axis],
            halves[1 - axis],
            derived.quarter_drag,
            derived.spare};
  }

  // Water that is taken away takes its momentum along. Water that is added brings half the cell's
  // velocity, which makes a held level the total head. With all of it, a jet would feed itself.
  static void hold(roe::Next& cell, float depth) {
    const float scale =
        depth > kDryDepth ? depth / std::max((depth + cell.depth) / 2, cell.depth) : 0;
    cell = {depth, cell.east * scale, cell.south * scale, cell.speed};
  }

  const Basin& basin_;
  float roughness_;
  std::vector<roe::Next> cells_;
  std::vector<roe::Derived> derived_;
  std::array<std::vector<roe::Face>, 2> faces_;  // east and south of each cell
};

}  // namespace

std::unique_ptr<Solver> first_order_solver(const Basin& basin) {
  return std::make_unique<FirstOrder>(basin);
}

}  // namespace godunov
