#include "riemann.hpp"

#include <algorithm>
#include <cmath>

#include "solver.hpp"

namespace godunov {
namespace {

double momentum_flux(double depth, double speed) {
  return depth * (speed * speed + kGravity / 2 * depth);
}

Flux hllc(const State& a, const State& b) {
  if (a.depth <= 0 && b.depth <= 0) return {};
  const double wave_a = std::sqrt(kGravity * a.depth);
  const double wave_b = std::sqrt(kGravity * b.depth);
  const double current = (wave_a * a.normal + wave_b * b.normal) / (wave_a + wave_b);
  const double wave = std::sqrt((wave_a * wave_a + wave_b * wave_b) / 2);
  const double low = std::min(
      0.0, a.depth > 0 ? std::min(a.normal - wave_a, current - wave) : current - 2 * wave_b);
  const double high = std::max(
      0.0, b.depth > 0 ? std::max(b.normal + wave_b, current + wave) : current + 2 * wave_a);
  const double flow_a = a.depth * a.normal;
  const double flow_b = b.depth * b.normal;
  const auto blend = [&, per = 1 / (high - low)](double of_a, double of_b, double jump) {
    return ((high * of_a - low * of_b) + low * high * jump) * per;
  };
  const double mass = blend(flow_a, flow_b, b.depth - a.depth);
  const double momentum =
      blend(momentum_flux(a.depth, a.normal), momentum_flux(b.depth, b.normal), flow_b - flow_a);
  return {mass, momentum, momentum, mass > 0 ? a.along : b.along};
}

// Moves water up onto a step that lies in `direction` (1 or -1), and returns the step's push on it.
// Water that climbs keeps its discharge and its head, or else is choked to critical flow. Water
// that comes down leaves the step's face at hydrostatic pressure, which gives Borda's loss.
double lift(State& water, double step, double direction) {
  const double depth = water.depth;
  const double speed = direction * water.normal;
  const double flow = depth * speed;
  const double above = water.depth = std::max(depth - step, 0.0);
  const double hydrostatic = kGravity / 2 * (depth * depth - above * above);
  if (step < 1e-9 || depth < kDry) return hydrostatic;
  // Nearly still water has no head to keep, and with this rule its ripples would grow.
  if (std::abs(flow) < 0.05 * above * std::sqrt(kGravity * above)) return hydrostatic;
  if (speed <= 0) {
    const double most = std::max(std::sqrt(kGravity * above), -speed);
    water.normal = above > 0 ? -direction * std::min(-flow / above, most) : 0;
    return hydrostatic;
  }
  const double head = std::max(depth + speed * speed / (2 * kGravity) - step, 0.0);
  double top = 2 * head / 3;
  const double passed = std::min(flow, top * std::sqrt(kGravity * top));
  if (passed == flow) {
    const double kinetic = flow * flow / (2 * kGravity);
    top = depth;  // Newton's method runs from here to the root on the same side of critical flow
    for (int round = 0; round < 30; ++round) {
      const double share = kinetic / (top * top);
      const double change = (top + share - head) / (1 - 2 * share / top);
      if (!std::isfinite(change)) break;
      top -= change;
      if (std::abs(change) < 1e-7 * top) break;
    }
  }
  const double top_speed = top > 0 ? passed / top : 0;
  water.depth = top;
  water.normal = direction * top_speed;
  return momentum_flux(depth, speed) - momentum_flux(top, top_speed) +
         std::sqrt(kGravity * depth) * (flow - passed);
}

}  // namespace

Flux flux_between(State first, State second) {
  const double step = (second.level - second.depth) - (first.level - first.depth);
  const double push = lift(step > 0 ? first : second, std::abs(step), step > 0 ? 1 : -1);
  Flux flux = hllc(first, second);
  (step > 0 ? flux.first : flux.second) += push;
  return flux;
}

}  // namespace godunov
