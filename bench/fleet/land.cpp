#include "land.hpp"

#include <cmath>

namespace bench::fleet {
namespace {

constexpr Index kPixels = 512;  // along a side
constexpr double kWorkAtRest = 0.005;

// The lengths are those of bench/coast.py, on a grid of 34,000 cells.
double work_at(double south, double east, double drift, double deep_cost) {
  const double across =
      std::abs(2 * std::fmod(4.15 * east, 1.0) - 1) + 0.05 * std::sin(200 * south);
  if (across > 0.9 && std::sin(130 * south + 9 * east) > -0.4) return deep_cost;
  const double blown = east - drift;
  const double rain = std::sin(43 * blown + 3 * std::sin(21 * south)) *
                      std::sin(37 * south + 2 * std::sin(23 * blown));
  const bool is_river = std::sin(250 * south + 2 * std::sin(60 * east)) > 0.95;
  return across > 0.7 || is_river || rain > 0.5 ? 1 : kWorkAtRest;
}

}  // namespace

void Land::go_to(Index step) {
  if (options_.is_wet) return;
  constexpr Index kRow = kPixels + 1;
  work_.resize(kRow * kRow);
  moving_.resize(kRow * kRow);
  const double drift =
      options_.drift * static_cast<double>(step) / static_cast<double>(options_.cells);
  const auto place = [](Index pixel) { return (static_cast<double>(pixel) - 0.5) / kPixels; };
  for (Index y = 1; y < kRow; ++y) {
    for (Index x = 1; x < kRow; ++x) {
      const auto add = [at = y * kRow + x](Table& table, double value) {
        table[at] = value + table[at - 1] + table[at - kRow] - table[at - kRow - 1];
      };
      const double work = work_at(place(y), place(x), drift, options_.deep_cost);
      add(work_, work);
      add(moving_, work > kWorkAtRest ? 1 : 0);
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
