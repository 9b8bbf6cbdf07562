// The time for one core to step one cell, for each instruction set.
#include <benchmark/benchmark.h>

#include "core/stepper.hpp"
#include "core/synthetic.hpp"

namespace flood {
namespace {

void step_whole_grid(benchmark::State& state, const char* terrain, const std::string& vectors) {
  kernel::use_instruction_set(vectors);
  const Problem problem = synthetic_problem(terrain, state.range(0), 1'000'000, kDefaultSeed);
  const Window grid = problem.grid();
  WaterBuffer buffer(with_halo(grid));
  Stepper stepper(problem, grid, grid);
  stepper.fill_initial(buffer.water());
  Clock clock(problem);
  std::vector<float> seams(Batch::store_size(grid));
  const Index steps = Batch::most_tasks(grid);
  const auto take_batch = [&] {
    std::vector<Task> tasks;
    while (std::ssize(tasks) < steps) tasks.push_back({clock.next(problem), grid});
    stepper.step_alone(buffer.water(), Batch(grid, tasks, seams.data()));
  };
  take_batch();  // finds the dry cells
  while (state.KeepRunningBatch(steps)) take_batch();
  state.counters["per_cell"] = {
      static_cast<double>(grid.size()),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

}  // namespace
}  // namespace flood

int main(int argc, char** argv) {
  for (const char* terrain : {"wet", "basin"}) {
    for (const std::string& vectors : flood::kernel::instruction_sets()) {
      const std::string name = terrain + ("/" + vectors);
      benchmark::RegisterBenchmark(name.c_str(), flood::step_whole_grid, terrain, vectors)
          ->Arg(870)
          ->Arg(3584)
          ->Unit(benchmark::kMillisecond);
    }
  }
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
