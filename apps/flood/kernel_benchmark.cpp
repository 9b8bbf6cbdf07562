// The time for one core to step one cell in its cache, for each instruction set and width of box.
#include <benchmark/benchmark.h>

#include "core/kernel.hpp"
#include "core/model.hpp"
#include "core/synthetic.hpp"

namespace flood {
namespace {

constexpr Index kSide = 512;
constexpr Index kRows = 46;

void step_a_box(benchmark::State& state, const char* terrain, const std::string& vectors) {
  kernel::use_instruction_set(vectors);
  const Problem problem = synthetic_problem(terrain, kSide, 1, kDefaultSeed);
  const Ground ground(problem, problem.grid());
  const WaterBuffer old(problem.grid());
  const WaterBuffer next(problem.grid());
  ground.fill_initial(problem, old.water());
  Model model(problem);
  const Model::Terms terms = model.terms(Clock(problem).next(problem), problem.grid());
  const Index top = kSide * 2 / 5;  // across the basin's river
  Index left = 1;
  while (state.KeepRunning()) {
    left = left % kLineCells + 1;
    const Window box{top, left, top + kRows, left + state.range(0)};
    model.step(terms, ground.view(), old.water(), next.water(), box);
  }
  state.counters["per_cell"] = {
      static_cast<double>(kRows * state.range(0)),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

}  // namespace
}  // namespace flood

int main(int argc, char** argv) {
  for (const char* terrain : {"wet", "basin"}) {
    for (const std::string& vectors : flood::kernel::instruction_sets()) {
      const std::string name = terrain + ("/" + vectors);
      benchmark::RegisterBenchmark(name.c_str(), flood::step_a_box, terrain, vectors)
          ->Arg(96)
          ->Arg(384);
    }
  }
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
