// A period whose step is too long is taken back, but a replay must give its bits in any boxes.
#include <gmock/gmock.h>

#include "core/digest.hpp"
#include "core/mix.hpp"
#include "core/reference.hpp"
#include "problems.hpp"

namespace flood {
namespace {

bool is_finite(const WaterView& water, const Window& cells) {
  bool all = true;
  for (const auto& plane : water.planes())
    for_each_cell(cells,
                  [&](Index row, Index column) { all &= std::isfinite(*plane.at(row, column)); });
  return all;
}

void expect_the_same_blow_up(Problem problem, double step, scheme::DeepWater deep) {
  problem.time_step.reset();
  const Window grid = problem.grid();
  const WaterBuffer old(grid.grown(1));
  const WaterBuffer next(grid.grown(1));
  Reference reference(problem);
  Model model(problem);
  std::uint64_t draws = 0;
  const auto draw = [&](Index most) { return 1 + static_cast<Index>(mix(++draws) % most); };
  Survey expected;
  for (Index number = 0; number < 120; ++number) {
    const Tick tick{.start = step * static_cast<double>(number),
                    .length = step,
                    .deep = deep,
                    .number = number};
    copy(reference.water(), old.water(), grid);
    Switchboard nodes = reference.switchboard();
    expected = reference.step(tick).found;
    Survey found;
    for (Window box; box.bottom < grid.bottom;) {
      box = {box.bottom, 0, std::min(box.bottom + draw(30), grid.bottom), 0};
      while (box.right < grid.right) {
        box.left = std::exchange(box.right, std::min(box.right + draw(50), grid.right));
        found = found | model
                            .step(model.terms(tick, grid), reference.ground(), old.water(),
                                  next.water(), box, {}, kernel::Cells::kAnywhere, nodes.nodes())
                            .found;
      }
    }
    ASSERT_EQ(digest(next.water(), grid), digest(reference.water(), grid)) << number;
    ASSERT_EQ(found.speed, expected.speed) << number;
    ASSERT_EQ(found.overdraft, expected.overdraft) << number;
  }
  EXPECT_TRUE(is_finite(next.water(), grid));
  EXPECT_TRUE(is_too_long(problem, step, expected));
}

TEST(BlowUp, DependsOnNoBoxAndNoVectorWidth) {
  for (const std::string& name : kernel::instruction_sets()) {
    kernel::use_instruction_set(name);
    for (const double step : {2.0, 6.0}) {
      SCOPED_TRACE(name + " " + std::to_string(step));
      expect_the_same_blow_up(with_weather(crowded_basin(70, 100)), step, {});
      expect_the_same_blow_up(bay_with_deeps(), step, {6, 16});
      expect_the_same_blow_up(with_structures(with_surge(bay_with_deeps())), step, {});
      expect_the_same_blow_up(with_structures(with_surge(bay_with_deeps())), step, {6, 3});
    }
  }
  kernel::use_instruction_set(kernel::instruction_sets().front());
}

}  // namespace
}  // namespace flood
