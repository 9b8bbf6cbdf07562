#include "core/rain_grains.hpp"

#include "core/grains.hpp"
#include "core/vector_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/rain_grains.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flood::HWY_NAMESPACE {

// A plain loop, of which the compiler makes vectors.
bool RainGrains(std::span<const double> rates, double from, double until,
                std::int32_t* HWY_RESTRICT before, std::int32_t* HWY_RESTRICT more) {
  const auto by = [](double rate, double time) HWY_ATTR {
    // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is never negative, and std::round is a call.
    return static_cast<std::int32_t>(rate * (time / scheme::kGrain) + 0.5);
  };
  std::int32_t any = 0;
  const double* const rate = rates.data();
  for (std::size_t at = 0; at < rates.size(); ++at) {
    before[at] = by(rate[at], from);
    more[at] = by(rate[at], until) - before[at];
    any |= more[at];
  }
  return any != 0;
}

}  // namespace flood::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood {

HWY_EXPORT(RainGrains);

bool rain_grains(std::span<const double> rates, double from, double until, std::int32_t* before,
                 std::int32_t* more) {
  return HWY_DYNAMIC_DISPATCH(RainGrains)(rates, from, until, before, more);
}

}  // namespace flood
#endif
