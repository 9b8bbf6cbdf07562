#include "mpi/stencil/stencil.hpp"

#include <CLI/CLI.hpp>

#include "mpi/checkpoints.hpp"
#include "mpi/stencil/exchange.hpp"

namespace bench {
namespace {

// The cells that take one step.
struct Region {
  Box box;
  Box hole;
};

class Rank {
 public:
  Rank(World& world, const Box& grid, std::span<const Box> blocks, const Schedule& schedule,
       Model& model)
      : world_(world),
        grid_(grid),
        block_(blocks[world.rank]),
        schedule_(schedule),
        model_(model),
        exchange_(blocks, world.rank, schedule.exchange_every, model.fields(0).size()) {}

  void run() {
    Index step = schedule_.crash_gap_s > 0 ? restore() : 0;
    world_.report_progress(step);
    while (step < schedule_.steps) {
      const Index count = std::min(schedule_.exchange_every, schedule_.steps - step);
      advance(step, count);
      step += count;
      world_.report_progress(step);
      if (checkpoints_ && step < schedule_.steps) save_if_due(step);
    }
    exchange_.drain();
    if (checkpoints_) checkpoints_->finish();
  }

 private:
  void advance(Index first, Index count) {
    std::vector<Region> inner;
    std::vector<Region> outer;
    for (Index done = 1; done <= count; ++done) {
      inner.push_back({schedule_.overlap ? interior(done) : Box{}, {}});
      outer.push_back({block_.grown(count - done) & grid_, inner.back().box});
    }
    exchange_.start(model_.fields(first));
    if (schedule_.flat) {
      double time_step = 1;
      MPI_Allreduce(MPI_IN_PLACE, &time_step, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    }
    model_.prepare(first, count);
    sweep(first, inner);
    exchange_.finish(model_.fields(first), [&](const Box& box) { model_.note_set(box, first); });
    sweep(first, outer);
  }

  // The cells that can take so many steps with no ring.
  Box interior(Index steps) const {
    Box box = block_;
    for (std::size_t axis = 0; axis < kAxes; ++axis) {
      if (box.begin[axis] > grid_.begin[axis]) box.begin[axis] += steps;
      if (box.end[axis] < grid_.end[axis]) box.end[axis] -= steps;
    }
    return box;
  }

  Index skew(std::size_t axis) const { return grid_.extent(axis) > 1 ? 1 : 0; }

  // Each tile takes all the steps before the next tile begins. It moves back as it goes, so it
  // reads only cells that it, or a tile before it, has stepped. No region may outgrow the first.
  void sweep(Index first, std::span<const Region> regions) {
    const Box& all = regions.front().box;
    if (all.empty()) return;
    const Triple& size = schedule_.tile;
    const auto end = [&](std::size_t axis) {
      return all.end[axis] + skew(axis) * (std::ssize(regions) - 1);
    };
    for (Index z = all.begin[0]; z < end(0); z += size[0]) {
      for (Index y = all.begin[1]; y < end(1); y += size[1]) {
        for (Index x = all.begin[2]; x < end(2); x += size[2]) {
          step_tile({{z, y, x}, {z + size[0], y + size[1], x + size[2]}}, first, regions);
        }
      }
    }
  }

  void step_tile(Box tile, Index step, std::span<const Region> regions) {
    for (const Region& region : regions) {
      for_each_part(tile & region.box, region.hole, [&](const Box& part) {
        model_.step(part, step);
        exchange_.poll();
      });
      ++step;
      for (std::size_t axis = 0; axis < kAxes; ++axis) {
        tile.begin[axis] -= skew(axis);
        tile.end[axis] -= skew(axis);
      }
    }
  }

  // A checkpoint holds only the block. Neighbours have the ring.
  Index restore() {
    checkpoints_.emplace(world_, schedule_.checkpoint_folder,
                         model_.fields(0).size() * block_.size(), schedule_.crash_gap_s);
    return checkpoints_->restore([&](Index step, std::span<float> values) {
      unpack(model_.fields(step), block_, values.data());
      model_.note_set(block_, step);
    });
  }

  void save_if_due(Index step) {
    checkpoints_->save_if_due(step, schedule_.exchange_every, [&](Index, std::span<float> values) {
      pack(model_.fields(step), block_, values.data());
    });
  }

  World& world_;
  Box grid_;
  Box block_;
  const Schedule& schedule_;
  Model& model_;
  Exchange exchange_;
  std::optional<Checkpoints> checkpoints_;
};

}  // namespace

void Schedule::declare(CLI::App& options) {
  options.add_option("--steps", steps, "Time steps")->required();
  options.add_option("--exchange-every", exchange_every, "Steps between exchanges")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  options.add_option("--tile", tile, "Planes, rows and columns, as in 1x32x512")
      ->delimiter('x')
      ->check(CLI::PositiveNumber);
  options.add_flag("--overlap,!--no-overlap", overlap, "Step the interior during an exchange");
  auto* folder = options.add_option("--checkpoints", checkpoint_folder, "This machine's folder")
                     ->envname("CHECKPOINT_FOLDER");
  options.add_option("--crash-gap", crash_gap_s, "Checkpoint for a crash in this many seconds")
      ->needs(folder);
}

Box with_ring(const Box& block, const Box& grid, const Schedule& schedule) {
  return block.grown(schedule.exchange_every) & grid;
}

void run_stencil(World& world, const Box& grid, std::span<const Box> blocks,
                 const Schedule& schedule, Model& model) {
  Rank(world, grid, blocks, schedule, model).run();
}

}  // namespace bench
