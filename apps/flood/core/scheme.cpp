#include "core/scheme.hpp"

#include "core/scheme-inl.hpp"

namespace flood::scheme {

float drag_of(const Coefficients& step, float depth, float roughness) {
  return kernel::HWY_NAMESPACE::drag_of<float>(step, depth, roughness);
}

float with_grain(float flow, float both_depths) {
  return kernel::HWY_NAMESPACE::with_grain<float>(flow, both_depths);
}

float moved_by(const Coefficients& step, float flow) {
  return kernel::HWY_NAMESPACE::moved_by<float>(step, flow);
}

}  // namespace flood::scheme
