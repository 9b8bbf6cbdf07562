#include "core/stepper.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <utility>

#include "core/digest.hpp"
#include "core/reference.hpp"
#include "core/serial.hpp"
#include "plan/seams.hpp"
#include "problems.hpp"

namespace flood {
namespace {

// In batches of every size that the grid allows, one after another.
std::uint64_t stepped_digest(const Problem& problem) {
  const Window grid = problem.grid();
  WaterBuffer buffer(with_halo(grid));
  const Water water = buffer.water();
  std::vector<float> seams(Batch::store_size(grid));
  Stepper stepper(problem, grid, grid);
  stepper.fill_initial(water);
  Index size = 0;
  for (Clock clock(problem); !clock.finished(problem);) {
    size = size % Batch::most_tasks(grid) + 1;
    std::vector<Task> tasks;
    while (std::ssize(tasks) < size && !clock.finished(problem)) {
      tasks.push_back({clock.next(problem), grid});
    }
    stepper.step_alone(water, Batch(grid, tasks, seams.data()));
  }
  return digest(water, grid);
}

TEST(Stepper, GivesTheReferenceBitsAtEveryVectorWidth) {
  for (const Problem& problem :
       {synthetic_problem("wet", 67, 150, 1), synthetic_problem("basin", 203, 400, 2),
        crowded_basin(131, 400)}) {
    const std::uint64_t expected = run_serial(problem, nullptr).digest;
    for (const std::string& name : kernel::instruction_sets()) {
      kernel::use_instruction_set(name);
      EXPECT_EQ(stepped_digest(problem), expected) << name;
    }
  }
}

TEST(Stepper, GivesTheReferenceBitsOnGridsNarrowerThanAVector) {
  for (Index cells = 1; cells <= 18; ++cells) {
    const Problem problem = crowded_basin(cells, 60);
    EXPECT_EQ(stepped_digest(problem), run_serial(problem, nullptr).digest) << cells;
  }
}

TEST(Stepper, GivesTheReferenceBitsWithTheThinnestBands) {
  for (Index cells = 47; cells <= 200; cells += cells % 24 == 23 ? 1 : 23) {
    const Problem problem = crowded_basin(cells, 60);
    EXPECT_EQ(stepped_digest(problem), run_serial(problem, nullptr).digest) << cells;
  }
}

// The digest of a territory after one epoch of the whole problem, in a block that is the grid.
std::uint64_t staged_digest(const Problem& problem, const Territory& territory, Index slack) {
  const Window grid = problem.grid();
  std::vector<Tick> ticks;
  for (Clock clock(problem); !clock.finished(problem);) ticks.push_back(clock.next(problem));
  const Index ahead = territory.steps_ahead(std::ssize(ticks), slack);
  const Seams seams(territory, grid, ahead);
  std::vector<float> slack_store(seams.size());
  // Whatever a step takes from here without keeping it first will show.
  std::vector<float> batch_store(Batch::store_size(grid), 0.25F);
  WaterBuffer buffer(with_halo(grid));
  Stepper stepper(problem, grid, territory.owned());
  stepper.fill_initial(buffer.water());

  std::vector<Task> tasks;
  const std::vector<Stage> stages = territory.stages(std::ssize(ticks), slack);
  for (Index taken = 1; const auto& [kind, step, region] : stages) {
    tasks.push_back({ticks[step], region});
    if (kind != Stage::Kind::kWhole) {
      tasks.back().seam = {seams.cells(step), &slack_store[seams.begin(step)],
                           kind == Stage::Kind::kAhead ? Seam::Use::kKeep : Seam::Use::kBorrow};
    }
    if (std::ssize(tasks) == Batch::most_tasks(grid) || taken == ahead ||
        taken == std::ssize(stages)) {
      stepper.step_alone(buffer.water(), {grid, std::exchange(tasks, {}), batch_store.data()});
    }
    ++taken;
  }
  return digest(buffer.water(), territory.owned());
}

TEST(Stepper, GivesTheReferenceBitsWhereverAHoleMeetsACut) {
  constexpr Index kRows = 124;
  for (const Problem& problem :
       {synthetic_problem("wet", kRows, 12, 3), puddles(kRows, kRows, 12)}) {
    Reference reference(problem);
    for (Clock clock(problem); !clock.finished(problem);) reference.step(clock.next(problem));
    for (Index row = 1; row < kRows - 40; ++row) {
      for (const Window& owned : {Window{row, 20, kRows, 100}, Window{0, 0, kRows - row, 90},
                                  Window{row, 0, row + 40, kRows}}) {
        EXPECT_EQ(staged_digest(problem, {problem.grid(), owned}, 7),
                  digest(reference.water(), owned))
            << "rows " << owned.top << " to " << owned.bottom;
      }
    }
  }
}

// The row is dry and still after one step, so only the flow at the cut tells of its water.
TEST(Stepper, GivesTheReferenceBitsWhenARowDriesAcrossACut) {
  for (Index wet_row = 0; wet_row < 30; ++wet_row) {
    Problem problem{.rows = 30, .columns = 40, .duration = 0.3, .time_step = 0.1};
    problem.dry_depth = 0.05F;
    problem.bed = field_of([](Index row, Index) { return row; });
    // Rain wakes the row only once a first step has found the others dry.
    problem.initial_depth = field_of([=](Index row, Index) { return row == wet_row ? 0.0499 : 0; });
    problem.rains = {{{wet_row, 0, wet_row + 1, 40}, {{0, 0.05, 0.1}, {4e-3, 4e-3, 0}}}};
    EXPECT_EQ(stepped_digest(problem), run_serial(problem, nullptr).digest) << wet_row;
  }
}

TEST(Stepper, RefusesAnUnstableStepAndNamesOneThatDoes) {
  Problem problem = synthetic_problem("wet", 40, 100, 1);
  problem.time_step = 1;
  try {
    stepped_digest(problem);
    FAIL() << "the step was taken";
  } catch (const InputError& error) {
    const std::string message = error.what();
    const std::string advice = "time_step = ";
    ASSERT_THAT(message, testing::HasSubstr(advice));
    problem.time_step = std::stod(message.substr(message.find(advice) + advice.size()));
  }
  EXPECT_NO_THROW(stepped_digest(problem));
}

TEST(Scheme, PowerIsAccurateForEveryDepth) {
  for (float x = 1e-6F; x < 1e4F; x *= 1.0001F) {
    ASSERT_NEAR(scheme::scaled_power(x) / scheme::kPowerScale / std::pow(x, 7.0 / 3), 1, 2.3e-3);
  }
}

}  // namespace
}  // namespace flood
