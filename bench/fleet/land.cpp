#include "land.hpp"

#include <array>
#include <cmath>
#include <utility>

namespace bench::fleet {
namespace {

constexpr Index kPixels = 512;  // along a side
constexpr double kWorkAtRest = 0.02;
constexpr double kPeriod = 8192;  // of the land, in cells

enum class Ground : std::uint8_t { kDry, kWet, kSea, kCanyon };

// Smooth values from 0 to 1, between random ones at whole numbers.
double noise(std::uint64_t seed, double south, double east) {
  const auto at = [&](double row, double column) {
    auto bits = seed + static_cast<std::uint64_t>(static_cast<Index>(row * 4099 + column));
    for (int turn = 0; turn < 3; ++turn) bits = (bits ^ bits >> 29) * 0x9E3779B97F4A7C15;
    return static_cast<double>(bits >> 48) / 65535;
  };
  const auto eased = [](double share) { return share * share * (3 - 2 * share); };
  const double top = std::floor(south);
  const double left = std::floor(east);
  const auto along = [&](double row) {
    return std::lerp(at(row, left), at(row, left + 1), eased(east - left));
  };
  return std::lerp(along(top), along(top + 1), eased(south - top));
}

// As bench/coast.py makes it. Places are in periods.
Ground ground_at(double south, double east, double drift) {
  const double across = 1 - std::abs(2 * std::fmod(east, 1.0) - 1);
  const double inland = across - 0.3 + 0.16 * (noise(1 << 20, 9 * south, 9 * east) - 0.5);
  if (inland < -0.2 && noise(2 << 20, 7 * south, 7 * east) > 0.43) return Ground::kCanyon;
  if (inland < 0) return Ground::kSea;
  return noise(3 << 20, 4 * south, 4 * (east - drift)) > 0.54 ? Ground::kWet : Ground::kDry;
}

}  // namespace

void Land::go_to(Index step) {
  constexpr Index kStepsAlike = 250;  // as the rain of `coast` has six periods
  if (options_.is_wet || std::exchange(period_, step / kStepsAlike) == step / kStepsAlike) return;
  constexpr Index kRow = kPixels + 1;
  for (Table* table : {&work_, &guess_, &moving_, &deep_}) table->resize(kRow * kRow);
  const double drift = options_.drift * static_cast<double>(step) / kPeriod;
  const auto place = [&](Index pixel) {
    return (static_cast<double>(pixel) - 0.5) / kPixels * static_cast<double>(options_.cells) /
           kPeriod;
  };
  const std::array works{kWorkAtRest, 1.0, options_.sea_cost, options_.deep_cost};
  const std::array guesses{0.0, 1.0, options_.guessed_sea_cost, options_.guessed_deep_cost};
  for (Index y = 1; y < kRow; ++y) {
    for (Index x = 1; x < kRow; ++x) {
      const auto add = [at = y * kRow + x](Table& table, double value) {
        table[at] = value + table[at - 1] + table[at - kRow] - table[at - kRow - 1];
      };
      const auto ground = static_cast<std::size_t>(ground_at(place(y), place(x), drift));
      add(work_, works.at(ground));
      add(guess_, guesses.at(ground));
      add(deep_, ground == works.size() - 1 ? 1 : 0);
      add(moving_, ground > 0 ? 1 : 0);
    }
  }
}

double Land::sum(const Table& table, const Box3& box) const {
  if (box.empty() || options_.is_wet) return static_cast<double>(box.size());
  const double pixel = static_cast<double>(options_.cells) / kPixels;
  const auto before = [&](Index row, Index column) {
    const double y = static_cast<double>(row) / pixel;
    const double x = static_cast<double>(column) / pixel;
    const double top = std::min<double>(std::floor(y), kPixels - 1);
    const double left = std::min<double>(std::floor(x), kPixels - 1);
    const double* above = &table[static_cast<std::size_t>(top * (kPixels + 1) + left)];
    const double* below = above + kPixels + 1;
    return std::lerp(std::lerp(above[0], above[1], x - left),
                     std::lerp(below[0], below[1], x - left), y - top);
  };
  const double pixels = before(box.end[1], box.end[2]) - before(box.begin[1], box.end[2]) -
                        before(box.end[1], box.begin[2]) + before(box.begin[1], box.begin[2]);
  return std::max(0.0, pixels) * pixel * pixel;
}

}  // namespace bench::fleet
