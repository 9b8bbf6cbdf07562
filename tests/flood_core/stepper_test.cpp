#include "core/stepper.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "core/digest.hpp"
#include "core/serial.hpp"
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
  for (Clock clock(problem, 0); !clock.finished(problem);) {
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
  for (float depth = 1e-6F; depth < 1e4F; depth *= 1.001F) {
    ASSERT_NEAR(scheme::power_minus_seven_thirds(depth) / std::pow(depth, -7.0 / 3), 1, 2e-5);
  }
}

}  // namespace
}  // namespace flood
