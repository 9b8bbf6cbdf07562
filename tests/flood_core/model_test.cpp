#include "core/model.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "core/digest.hpp"
#include "core/kernel.hpp"
#include "core/mix.hpp"
#include "core/reference.hpp"
#include "core/serial.hpp"
#include "problems.hpp"

namespace flood {
namespace {

// In boxes that are cut anew at each step. Those with nothing but rest around them are copied.
std::uint64_t stepped_digest(const Problem& problem, Index most_columns = 70,
                             scheme::DeepWater deep = {}) {
  const Window grid = problem.grid();
  const Ground ground(problem, grid.grown(1));
  const std::array buffers{WaterBuffer(grid.grown(1)), WaterBuffer(grid.grown(1))};
  Water old = buffers[0].water();
  Water next = buffers[1].water();
  ground.fill_initial(problem, old);
  Model model(problem);
  Switchboard switchboard(problem);
  const Wiring wiring(problem);
  std::uint64_t draws = 0;
  const auto draw = [&](Index most) { return 1 + static_cast<Index>(mix(++draws) % most); };
  for (Clock clock(problem); !clock.finished(problem); std::swap(old, next)) {
    Tick tick = clock.next(problem);
    tick.deep = deep;
    const std::array terms{model.terms(tick, grid)};
    std::vector<Window> stirred = model.stirred(terms);
    for (const auto& [row, column] : wiring.nodes)
      stirred.push_back({row, column, row + 1, column + 1});
    for (Window box; box.bottom < grid.bottom;) {
      // From east to west, so that a write beyond either end of a row would show.
      box = {box.bottom, grid.right, std::min(box.bottom + draw(20), grid.bottom), grid.right};
      while (box.left > 0) {
        box.right = std::exchange(box.left, std::max<Index>(box.left - draw(most_columns), 0));
        const auto misses = [&](const Window& window) { return (window & box).empty(); };
        if (model.rests(ground.view(), old, box.grown(1)) && std::ranges::all_of(stirred, misses)) {
          copy(old, next, box);
        } else {
          model.step(terms[0], ground.view(), old, next, box,
                     {box.top + 1, box.left + 2, box.bottom, box.right}, kernel::Cells::kAnywhere,
                     switchboard.nodes());
        }
      }
    }
    switchboard.end_step();
  }
  return digest(old, grid);
}

// Steep in all directions, with sheets that start at once.
Problem wet_hills() {
  Problem problem = crowded_basin(75, 300);
  problem.bed = field_of([](Index row, Index column) {
    return (row * column) % 31 == 7 ? kWall
                                    : 20 + 12 * std::sin(0.2 * row) * std::cos(0.3 * column);
  });
  problem.initial_depth =
      field_of([](Index row, Index column) { return (row + column) % 19 < 6 ? 0.2 : 0; });
  return problem;
}

TEST(Model, GivesTheReferenceBitsAtEveryVectorWidth) {
  for (const Problem& problem :
       {synthetic_problem("wet", 67, 150, 1), synthetic_problem("basin", 203, 200, 2),
        crowded_basin(131, 400), puddles(60, 300, 40), wet_hills(),
        with_warnings(with_weather(crowded_basin(139, 200)))}) {
    const std::uint64_t expected = run_serial(problem, nullptr).digest;
    for (const std::string& name : kernel::instruction_sets()) {
      kernel::use_instruction_set(name);
      EXPECT_EQ(stepped_digest(problem), expected) << name;
    }
  }
  kernel::use_instruction_set(kernel::instruction_sets().front());
}

void expect_reference_bits_with_short_steps(Problem problem) {
  for (const auto& [time_step, short_steps] : {std::pair(0.21, 2), {0.3, 5}, {1.2, 16}}) {
    problem.outflows = {Edge::kNorth};
    problem.time_step = time_step;
    problem.duration = 60 * time_step;
    const scheme::DeepWater deep{6, short_steps, short_steps == 2 ? -20 : kWall};
    Reference reference(problem);
    for (Clock clock(problem); !clock.finished(problem);) {
      Tick tick = clock.next(problem);
      tick.deep = deep;
      reference.step(tick);
    }
    for (const std::string& name : kernel::instruction_sets()) {
      kernel::use_instruction_set(name);
      EXPECT_EQ(stepped_digest(problem, 30, deep), digest(reference.water(), problem.grid()))
          << name;
    }
  }
  kernel::use_instruction_set(kernel::instruction_sets().front());
}

// With a given step.
std::vector<Problem> problems_for_strides() {
  std::vector problems{synthetic_problem("basin", 203, 100, 2), puddles(30, 600, 40), wet_hills()};
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    Problem& sea = problems.emplace_back(quiet_sea(seed));
    sea.time_step = 0.7;
    sea.duration = 100;
    if (seed % 3 == 0) sea.air = with_surge(sea).air;
    if (seed % 3 == 1) sea.inflows.clear();
  }
  return problems;
}

TEST(Model, GivesTheReferenceBitsAndSurveysWithStrides) {
  for (const Problem& given : problems_for_strides()) {
    Problem problem = given;
    problem.time_step.reset();
    const Window grid = problem.grid();
    const WaterBuffer old(grid.grown(1));
    const WaterBuffer next(grid.grown(1));
    Reference reference(problem);
    Model model(problem);
    std::uint64_t draws = 0;
    for (Clock clock(given); !clock.finished(given);) {
      const Tick tick = clock.next(given);
      copy(reference.water(), old.water(), grid);
      const float speed = reference.step(tick).found.speed;
      const std::uint64_t expected = digest(reference.water(), grid);
      for (const std::string& name : kernel::instruction_sets()) {
        kernel::use_instruction_set(name);
        const Model::Terms terms = model.terms(tick, grid);
        const auto draw = [&](Index most) { return static_cast<Index>(mix(++draws) % most); };
        const Window middle = grid & Window{draw(9), draw(40), 9 + draw(30), 40 + draw(600)};
        Survey found =
            model.step(terms, reference.ground(), old.water(), next.water(), middle).found;
        for (const Window& box : grid.around(middle))
          found =
              found | model.step(terms, reference.ground(), old.water(), next.water(), box).found;
        ASSERT_EQ(found.speed, speed) << name;
        ASSERT_EQ(digest(next.water(), grid), expected) << name << " at " << tick.number;
      }
    }
    EXPECT_NE(digest(reference.water(), grid), run_serial(given, nullptr).digest);
  }
  kernel::use_instruction_set(kernel::instruction_sets().front());
}

TEST(Model, GivesTheReferenceBitsWithShortSteps) {
  expect_reference_bits_with_short_steps(with_weather(bay_with_deeps()));
}

TEST(Model, GivesTheReferenceBitsWithASurgeAndStructures) {
  Problem problem = with_structures(with_surge(bay_with_deeps()));
  expect_reference_bits_with_short_steps(problem);
  problem.time_step = 0.15;
  problem.duration = 60;
  EXPECT_EQ(stepped_digest(problem, 30), run_serial(problem, nullptr).digest);
}

TEST(Model, GivesTheReferenceBitsOnGridsNarrowerThanAVector) {
  for (Index cells = 1; cells <= 18; ++cells) {
    const Problem problem = crowded_basin(cells, 60);
    EXPECT_EQ(stepped_digest(problem), run_serial(problem, nullptr).digest) << cells;
  }
}

TEST(Model, GivesTheReferenceBitsOnWideBoxes) {
  const Problem problem = puddles(40, 7001, 20);
  EXPECT_EQ(stepped_digest(problem, 9000), run_serial(problem, nullptr).digest);
}

TEST(Model, RefusesAnUnstableStepAndNamesOneThatDoes) {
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

TEST(Scheme, DragIsAccurateForEveryDepth) {
  const scheme::Coefficients step(1, 1, 1e-6F);
  for (float x = 1e-6F; x < 1e4F; x *= 1.0001F) {
    ASSERT_NEAR(scheme::drag_of(step, x, 1) * std::pow(x, 4.0 / 3) / 9.81, 1, 6.3e-4);
  }
}

}  // namespace
}  // namespace flood
