#include "input/checked_blocks.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace flood {
namespace {

constexpr Window kGrid{0, 0, 33'999, 34'001};

// Some blocks have values that no float can hold.
double value_at(Index row, Index column, int reading) {
  if ((row + column) % 97 == 0) return NAN;
  const auto value = static_cast<double>((31 * row + column) % 5000 + reading);
  return row % 200 == 0 && column % 1500 == 0 ? value + 1e-9 : value;
}

struct Reader {
  void expect_cells_of(const Window& window) {
    const std::vector<double> found = blocks.read(window, kGrid, [&](const Window& cells) {
      decoded += cells.size();
      std::vector<double> values;
      for_each_cell(cells, [&](Index y, Index x) { values.push_back(value_at(y, x, reading)); });
      return values;
    });
    ASSERT_EQ(found.size(), window.size());
    std::size_t wrong = 0;
    auto next = found.begin();
    for_each_cell(window, [&](Index row, Index column) {
      const double value = value_at(row, column, reading);
      wrong += (std::isnan(value) ? std::isnan(*next) : value == *next) ? 0 : 1;
      ++next;
    });
    EXPECT_EQ(wrong, 0U);
  }

  int reading = 0;
  CheckedBlocks blocks{"heights", ""};
  std::size_t decoded = 0;
};

TEST(CheckedBlocks, GiveEachRasterItsOwnCellsInAnyWindows) {
  std::mt19937 random(1);
  const auto up_to = [&](Index most) { return static_cast<Index>(random() % most); };
  std::array<Reader, 2> readers{{{0}, {1}}};
  for (int turn = 0; turn < 400; ++turn) {
    const Index reach = turn % 2 == 0 ? 3000 : kGrid.bottom;
    const Index top = kGrid.bottom - 1 - up_to(reach);
    const Index left = kGrid.right - 1 - up_to(reach);
    readers.at(up_to(2)).expect_cells_of(
        kGrid & Window{top, left, top + 1 + up_to(140), left + 1 + up_to(turn % 3 ? 30 : 2500)});
  }
}

TEST(CheckedBlocks, AreDecodedOnceForABoxWhoseSidesCreep) {
  Reader reader;
  Window box{5000, 5000, 5600, 6600};
  reader.expect_cells_of(box);
  for (int move = 0; move < 30; ++move) {
    const Window old = std::exchange(box, box.grown(9));
    for (const Window& strip : box.around(old)) reader.expect_cells_of(strip);
  }
  EXPECT_EQ(reader.decoded, CheckedBlocks::blocks_over(box, kGrid).size());
}

}  // namespace
}  // namespace flood
