// The synthetic floods in MPI, with polder-flood's kernel, cuts, ring and digest.
//
// Nested: each pod steps a shrinking ring, and waits only for its neighbours at an exchange.
// Flat: one pod, so no ring, and an all-reduce of the time step after every step.
#include <CLI/CLI.hpp>
#include <cstdlib>

#include "core/digest.hpp"
#include "core/stepper.hpp"
#include "core/synthetic.hpp"
#include "mpi/checkpoints.hpp"
#include "mpi/exchange.hpp"
#include "plan/partition.hpp"

namespace bench {
namespace {

using flood::Index;
using flood::Water;
using flood::Window;

struct Options {
  std::string terrain;
  Index cells = 0;
  Index steps = 0;
  std::uint64_t seed = flood::kDefaultSeed;
  Index exchange_every = 32;
  bool flat = false;
  double crash_gap_s = 0;
  std::string checkpoint_folder;
};

// One rank's strip of rows, across its pod and the pod's ring.
struct Share {
  flood::Territory pod;
  Window block;

  Window owned() const { return pod.owned() & block; }
};

std::vector<Share> share_out(const flood::Problem& problem, const World& world, Index span) {
  std::vector<Share> shares;
  for (const auto& pod : flood::partition(problem, world.pods, world.pod_size, {span, 0})) {
    for (const Window& block : pod.blocks) shares.push_back({pod.territory, block});
  }
  return shares;
}

class Forecast {
 public:
  Forecast(World& world, const Options& options)
      : world_(world),
        options_(options),
        problem_(
            flood::synthetic_problem(options.terrain, options.cells, options.steps, options.seed)),
        span_(options.flat ? 1 : options.exchange_every),
        shares_(share_out(problem_, world, span_)),
        own_(shares_[world.rank]),
        buffer_(flood::with_halo(own_.block)),
        water_(buffer_.water()),
        stepper_(problem_, own_.block, own_.owned()),
        batch_seams_(flood::Batch::store_size(own_.block)),
        halo_(world.pod, 0),
        ring_(MPI_COMM_WORLD, 1) {
    for (int rank = 0; rank < world.size; ++rank) {
      const Share& peer = shares_[rank];
      if (rank / world.pod_size != world.rank / world.pod_size) {
        ring_.add_peer(rank, own_.block, own_.owned(), peer.block, peer.owned());
      } else if (rank != world.rank) {
        halo_.add_peer(rank % world.pod_size, own_.block, own_.block, peer.block, peer.block);
      }
    }
  }

  void run() {
    Index step = options_.crash_gap_s > 0 ? restore() : 0;
    if (step == 0) stepper_.fill_initial(water_);
    world_.report_progress(step);
    while (step < options_.steps) {
      ring_.start(water_, problem_.grid());
      ring_.finish(water_);
      if (world_.pods > 1) stepper_.forget_dry_ring();
      const Index end = std::min(step + span_, options_.steps);
      while (step < end) step = advance(step, end);
      if (checkpoints_ && step < options_.steps) save_if_due(step);
    }
    if (checkpoints_) checkpoints_->finish();
    world_.print_digest(flood::digest(water_, own_.owned()));
  }

 private:
  flood::Tick tick(Index step) const {
    double length = *problem_.time_step;
    if (options_.flat) MPI_Allreduce(MPI_IN_PLACE, &length, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    return {static_cast<double>(step) * length, length};
  }

  // Takes one batch of the steps before an exchange at `end`, and returns the step after it.
  Index advance(Index first, Index end) {
    // A flat run learns each step's length only after the step before.
    const Index most = options_.flat ? 1 : flood::Batch::most_tasks(own_.block);
    std::vector<flood::Task> tasks;
    for (Index step = first; step < std::min(first + most, end); ++step) {
      tasks.push_back({tick(step), own_.pod.with_ring(end - 1 - step)});
    }
    const flood::Batch batch(own_.block, tasks, batch_seams_.data());
    for (Index turn = 0; turn < batch.size(); ++turn) {
      stepper_.step_edges(water_, batch, turn);
      halo_.start(water_, tasks[turn].region.window);
      stepper_.step_band(water_, batch, turn);
      halo_.finish(water_);
      world_.report_progress(first + turn + 1);
    }
    return first + batch.size();
  }

  // A checkpoint holds only the cells that a rank owns. Neighbours have the rest.
  Index restore() {
    const Window owned = own_.owned();
    checkpoints_.emplace(world_, options_.checkpoint_folder, Water::kPlaneCount * owned.size(),
                         options_.crash_gap_s);
    const Index step = checkpoints_->restore([&](Index, std::span<float> values) {
      flood::copy(Water::packed(values.data(), owned), water_, owned);
    });
    halo_.start(water_, own_.pod.owned());
    halo_.finish(water_);
    stepper_.forget_dry_cells();
    return step;
  }

  void save_if_due(Index step) {
    checkpoints_->save_if_due(step, span_, [&](Index, std::span<float> values) {
      flood::copy(water_, Water::packed(values.data(), own_.owned()), own_.owned());
    });
  }

  World& world_;
  const Options& options_;
  flood::Problem problem_;
  Index span_;  // steps between exchanges
  std::vector<Share> shares_;
  Share own_;
  flood::WaterBuffer buffer_;
  Water water_;
  flood::Stepper stepper_;
  std::vector<float> batch_seams_;
  OldExchange halo_;
  OldExchange ring_;
  std::optional<Checkpoints> checkpoints_;
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app("The synthetic floods in MPI");
  bench::Options options;
  app.add_option("--synthetic", options.terrain, "wet or basin")->required();
  app.add_option("--cells", options.cells, "On a side")->required();
  app.add_option("--steps", options.steps, "Time steps")->required();
  app.add_option("--seed", options.seed, "Of the terrain");
  app.add_option("--exchange-every", options.exchange_every, "Steps between pods' exchanges")
      ->check(CLI::PositiveNumber);
  app.add_flag("--flat", options.flat, "Agree on the time step at every step");
  auto* folder = app.add_option("--checkpoints", options.checkpoint_folder, "This machine's folder")
                     ->envname("CHECKPOINT_FOLDER");
  app.add_option("--crash-gap", options.crash_gap_s, "Checkpoint for a crash in this many seconds")
      ->needs(folder);
  return bench::run_mpi(app, argc, argv,
                        [&](bench::World& world) { bench::Forecast(world, options).run(); });
}
