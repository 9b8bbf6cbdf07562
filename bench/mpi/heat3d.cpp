// The block of examples/heat3d.cpp in MPI, with the same digest.
#include <CLI/CLI.hpp>

#include "common/heat.hpp"
#include "mpi/stencil/cuts.hpp"
#include "mpi/stencil/stencil.hpp"

namespace bench {
namespace {

struct Heat : Model {
  explicit Heat(const Box& cells) : block(cells) {}

  std::span<const Field> fields(Index step) const override { return {&block.buffer(step), 1}; }
  void step(const Box& box, Index step) override { block.step(box, step); }

  HeatBlock block;
};

void run(World& world, Index side, const Schedule& schedule) {
  const Box grid{{}, {side, side, side}};
  const std::vector<Box> blocks = cut_into_blocks(
      grid, world.pods, world.pod_size,
      [](const Box& box, int ranks) { return static_cast<double>(box.size()) / ranks; });
  Heat heat(with_ring(blocks[world.rank], grid, schedule));
  run_stencil(world, grid, blocks, schedule, heat);
  world.print_digest(heat.block.digest(blocks[world.rank], schedule.steps, side));
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app("Heat in a block, in MPI");
  bench::Index side = 0;
  bench::Schedule schedule{.exchange_every = 8, .tile = {32, 4, 1024}};
  app.add_option("--cells", side, "On a side")->required()->check(CLI::PositiveNumber);
  schedule.declare(app);
  return bench::run_mpi(app, argc, argv,
                        [&](bench::World& world) { bench::run(world, side, schedule); });
}
