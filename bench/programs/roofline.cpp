// One core's rate on a stencil's kernel at its best: in cache, on long rows, and with no waiting.
#include <CLI/CLI.hpp>
#include <functional>

#include "common/heat.hpp"
#include "common/timing.hpp"
#include "core/stepper.hpp"
#include "core/synthetic.hpp"

namespace bench {
namespace {

// `step` returns the number of cells that it has stepped.
double cells_per_second(double seconds, const std::function<double()>& step) {
  step();
  const auto began = Clock::now();
  double cells = 0;
  while (seconds_since(began) < seconds) cells += step();
  return cells / seconds_since(began);
}

double flood_rate(double seconds) {
  using namespace flood;
  Problem problem = synthetic_problem("wet", 1024, 1'000'000'000, kDefaultSeed);
  problem.rows = 40;
  const Window grid = problem.grid();
  const WaterBuffer buffer(with_halo(grid));
  Stepper stepper(problem, grid, grid);
  stepper.fill_initial(buffer.water());
  flood::Clock clock(problem);
  std::vector<float> seams(Batch::store_size(grid));
  return cells_per_second(seconds, [&] {
    const std::vector<Task> tasks{{clock.next(problem), grid}};
    stepper.step_alone(buffer.water(), Batch(grid, tasks, seams.data()));
    return static_cast<double>(grid.size());
  });
}

double heat_rate(double seconds) {
  const Box box{{}, {8, 8, 512}};
  const HeatBlock block(box);
  // The same step again and again, or the heat would decay into slow denormal numbers.
  return cells_per_second(seconds, [&] {
    block.step(box, 0);
    return static_cast<double>(box.size());
  });
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app("Prints the cells a second that one core can step");
  std::string kernel;
  double seconds = 2;
  app.add_option("--kernel", kernel)->required()->check(CLI::IsMember({"flood", "heat"}));
  app.add_option("--seconds", seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  fmt::print("rate {:.0f}\n", (kernel == "flood" ? bench::flood_rate : bench::heat_rate)(seconds));
}
