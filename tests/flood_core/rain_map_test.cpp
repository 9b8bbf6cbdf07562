#include "core/rain_map.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <set>

#include "core/grains.hpp"
#include "core/mix.hpp"
#include "core/plane_buffer.hpp"
#include "core/rain.hpp"

namespace flood {
namespace {

double rate_of(const Pixel& pixel) {
  const bool is_wet = mix(mix(pixel.row) + pixel.column) % 7 >= 4;
  return is_wet ? 1e-5 * static_cast<double>(1 + pixel.column % 3) : 0;
}

// Of any size and at any angle. It notes the pixels that are read.
RainGrid drawn_grid(std::mt19937_64& draw, std::set<Pixel>& read) {
  const double size = std::array{1.0, 1.0, 0.997, 1.004, 0.4, 2.0, 7.3, 90.0}[draw() % 8];
  const double turn = std::array{0.0, 0.0, 0.002, -0.3}[draw() % 4];
  const auto pixel_over = [=](Index row, Index column) {
    const auto [y, x] =
        std::array{static_cast<double>(row) / size, static_cast<double>(column) / size};
    return Pixel{static_cast<Index>(999.51 + y + turn * x),
                 static_cast<Index>(999.51 + x - turn * y)};
  };
  const auto rates = [&read](std::size_t, std::span<const PixelRun> runs) {
    std::vector<double> all;
    for (const PixelRun& run : runs) {
      for (Index at = 0; at < run.count; ++at) all.push_back(rate_of(*read.insert(run[at]).first));
    }
    return all;
  };
  return {{100, 7, 170, 300}, pixel_over, {0, 100}, rates};
}

TEST(RainMap, GivesEachCellItsPixelsRainAlsoAfterItsCellsHaveMoved) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 draw(seed);
    std::set<Pixel> read;
    const RainGrid rain = drawn_grid(draw, read);
    const Window box{90 + static_cast<Index>(draw() % 30), static_cast<Index>(draw() % 99), 165,
                     310};
    const RainMap first(rain, 0, {130, 130, 140, 140}, nullptr);
    const RainMap map(rain, 0, box, &first);
    const PlaneBuffer planes(box.grown(5), 2);
    const Shower shower{std::make_shared<Spell>(Spell{.map = map}), 3.3, 4.1};
    Volume grains = shower.fall({.bed = planes.plane(0)}, planes.plane(1), box) /
                    volume_of(static_cast<float>(scheme::kGrain));
    const std::vector<Window> wet = map.wet();
    for_each_cell(box, [&](Index row, Index column) {
      const double rate =
          rain.cells.contains(row, column) ? rate_of(rain.pixel_over(row, column)) : 0;
      const auto due =
          std::llround(rate * 4.1 / scheme::kGrain) - std::llround(rate * 3.3 / scheme::kGrain);
      ASSERT_EQ(*planes.plane(1).at(row, column) / scheme::kGrain, due) << seed;
      grains -= due;
      const auto has_it = [&](const Window& one) { return one.contains(row, column); };
      ASSERT_TRUE(rate == 0 || std::ranges::any_of(wet, has_it));
    });
    ASSERT_TRUE(grains == 0);
  }
}

TEST(RainMap, TheCheckReadsThePixelsOverTheCellsAndNoOthers) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 draw(seed);
    std::set<Pixel> read;
    const RainGrid rain = drawn_grid(draw, read);
    const Window cells{0, 50, 150, 400};
    check_rain_grid(rain, cells);
    std::set<Pixel> over;
    for_each_cell(cells & rain.cells,
                  [&](Index y, Index x) { over.insert(rain.pixel_over(y, x)); });
    EXPECT_TRUE(read == over) << seed;
  }
}

// Pixels of about 40 cells that lie askew, one of which has no value.
RainGrid grid_with_hole(Index side, Pixel hole, std::size_t& looks) {
  const auto pixel_over = [&looks](Index row, Index column) {
    ++looks;
    return Pixel{(5 * row + column) / 200, (5 * column - row + 1'000'000) / 200 - 5000};
  };
  const auto rates = [hole](std::size_t, std::span<const PixelRun> runs) {
    for (const PixelRun& run : runs) {
      if (run.first <= hole && hole < run[run.count]) throw InputError("a hole");
    }
    return std::vector<double>();
  };
  return {{0, 0, side, side}, pixel_over, {0, 1}, rates};
}

TEST(RainMap, AWideCheckRefusesTheSameHolesWithoutLookingAtEachTile) {
  const auto refuses = [](auto check, const RainGrid& rain) {
    try {
      return check(rain, rain.cells), false;
    } catch (const InputError&) {
      return true;
    }
  };
  std::size_t looks = 0;
  int refused = 0;
  for_each_cell({-1, -4, 20, 17}, [&](Index row, Index column) {
    const RainGrid rain = grid_with_hole(600, {row, column}, looks);
    const bool is_refused = refuses(check_rain_grid, rain);
    refused += is_refused ? 1 : 0;
    EXPECT_EQ(refuses(check_wide_rain_grid, rain), is_refused) << row << ' ' << column;
  });
  EXPECT_TRUE(200 < refused && refused < 300) << refused;

  looks = 0;
  EXPECT_FALSE(refuses(check_wide_rain_grid, grid_with_hole(270'000, {5, 6000}, looks)));
  EXPECT_LT(looks, 20'000'000);
}

}  // namespace
}  // namespace flood
