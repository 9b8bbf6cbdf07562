// The synthetic floods in MPI, with polder-flood's kernel and digest.
#include <CLI/CLI.hpp>

#include "core/digest.hpp"
#include "core/synthetic.hpp"
#include "mpi/flood/expected_work.hpp"
#include "mpi/flood/models.hpp"
#include "mpi/stencil/cuts.hpp"

namespace bench {
namespace {

void run(World& world, const flood::Problem& problem, const Schedule& schedule) {
  const Box grid{{}, {1, problem.rows, problem.columns}};
  const std::vector<Box> blocks =
      cut_into_blocks(grid, world.pods, world.pod_size, ExpectedWork(problem));
  const Box& own = blocks[world.rank];
  const auto make = schedule.flat ? flood_in_place : flood_in_two_buffers;
  const std::unique_ptr<Flood> model = make(problem, with_ring(own, grid, schedule));
  run_stencil(world, grid, blocks, schedule, *model);
  world.print_digest(flood::digest(model->water(schedule.steps), window_of(own)));
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app("The synthetic floods in MPI");
  std::string terrain;
  bench::Index cells = 0;
  std::uint64_t seed = flood::kDefaultSeed;
  bench::Schedule schedule{.exchange_every = 32, .tile = {1, 32, 512}};
  app.add_option("--synthetic", terrain, "wet or basin")->required();
  app.add_option("--cells", cells, "On a side")->required()->check(CLI::PositiveNumber);
  app.add_option("--seed", seed, "Of the terrain");
  app.add_flag("--flat", schedule.flat, "Exchange, and agree on the time step, at every step");
  schedule.declare(app);
  return bench::run_mpi(app, argc, argv, [&](bench::World& world) {
    if (schedule.flat) {
      schedule.exchange_every = 1;
      schedule.overlap = false;  // the ring travels during the all-reduce
      schedule.tile = {1, cells, cells};
    }
    bench::run(world, flood::synthetic_problem(terrain, cells, schedule.steps, seed), schedule);
  });
}
