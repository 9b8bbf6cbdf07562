#pragma once

namespace godunov {

inline constexpr double kDry = 1e-6;  // m. Thinner water has no velocity

// Water beside a face. `normal` is positive from the face's first cell to its second.
struct State {
  double level = 0;
  double depth = 0;
  double normal = 0;
  double along = 0;
};

struct Flux {
  double mass = 0;
  double first = 0;  // normal momentum, as each cell sees it
  double second = 0;
  double along = 0;  // the velocity along the face that the mass carries
};

// The two may stand on beds of different heights.
Flux flux_between(State first, State second);

}  // namespace godunov
