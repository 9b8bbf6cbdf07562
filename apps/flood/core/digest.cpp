#include "core/digest.hpp"

#include <fmt/format.h>

#include <atomic>
#include <bit>

#include "core/mix.hpp"
#include "core/parallel.hpp"

namespace flood {

namespace {

std::uint64_t digest_of_part(const WaterView& water, const Window& window) {
  std::uint64_t sum = 0;
  for (Index row = window.top; row < window.bottom; ++row) {
    for (Index column = window.left; column < window.right; ++column) {
      const auto bits = [&](const Plane<const float>& plane) {
        return std::bit_cast<std::uint32_t>(*plane.at(row, column));
      };
      const std::uint64_t place =
          mix(~join(static_cast<std::uint32_t>(row), static_cast<std::uint32_t>(column)));
      const std::uint64_t flows = mix(place ^ join(bits(water.east), bits(water.south)));
      const std::uint64_t faces =
          mix(flows ^ join(bits(water.east_velocity), bits(water.south_velocity)));
      sum += mix(faces ^ bits(water.depth));
    }
  }
  return sum;
}

}  // namespace

std::uint64_t digest(const WaterView& water, const Window& window) {
  std::atomic<std::uint64_t> sum = 0;
  for_each_part(window, [&](const Window& part) { sum += digest_of_part(water, part); });
  return sum;
}

std::string size_line(const Problem& problem, Index steps) {
  return fmt::format("steps {} cells {}", steps, problem.grid().size());
}

std::string digest_line(std::uint64_t digest) { return fmt::format("digest {:016x}", digest); }

}  // namespace flood
