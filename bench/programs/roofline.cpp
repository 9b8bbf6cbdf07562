// One core's rate on a stencil's kernel at its best: in cache, on long rows, and with no waiting.
#include <CLI/CLI.hpp>
#include <functional>

#include "common/heat.hpp"
#include "common/timing.hpp"
#include "core/model.hpp"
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
  const flood::Window box{1, 1, 33, 512};  // whole vectors, with the face to the west
  const flood::Problem problem = flood::synthetic_problem("wet", 1024, 1, flood::kDefaultSeed);
  const flood::Ground ground(problem, box.grown(1));
  const flood::WaterBuffer old(box.grown(1));
  const flood::WaterBuffer next(box.grown(1));
  ground.fill_initial(problem, old.water());
  flood::Model model(problem);
  const flood::Model::Terms terms = model.terms(flood::Clock(problem).next(problem), box);
  return cells_per_second(seconds, [&] {
    model.step(terms, ground.view(), old.water(), next.water(), box);
    return static_cast<double>(box.size());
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
