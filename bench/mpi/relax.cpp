// The `relax` workload by hand in MPI, with Polder's digest. A step has one exchange of halos and
// one all-gather in the pod, and a band is stepped in place.
#include "common/relax.hpp"

#include <CLI/CLI.hpp>
#include <cstring>

#include "common/hash.hpp"
#include "mpi/checkpoints.hpp"

namespace bench::relax {
namespace {

class Strip {
 public:
  Strip(const World& world, const Plan& plan)
      : world_(world),
        plan_(plan),
        stride_((plan.columns + 23) / 8 * 8),
        front_((plan.rows + 2) * stride_),
        back_(is_dense() ? front_.size() : 2 * stride_),
        gathered_(std::size_t{2} * kHotCells * world.pod_size) {
    for (Index y = 0; y < plan.rows; ++y) fill_row(row(front_, y), top() + y);
  }

  std::span<std::byte> state() { return std::as_writable_bytes(std::span(front_)); }

  void step(Index number) {
    relax_band(plan_.band_start(number));
    start_halos(false);
    add_in_pod(number);
    finish_halos();
  }

  // Other pods' adds land, in the order of their ranks, and all halos and hot cells are renewed.
  void exchange() {
    std::vector<double> all(held_.size() * world_.size);
    const auto count = static_cast<int>(held_.size());
    MPI_Allgather(held_.data(), count, MPI_DOUBLE, all.data(), count, MPI_DOUBLE, MPI_COMM_WORLD);
    for (std::size_t at = 0; at < all.size(); ++at) {
      const auto cell = static_cast<int>(at % kHotCells);
      if (owns(cell) && !is_in_pod(static_cast<int>(at) / count)) hot(cell) += all[at];
    }
    held_.clear();
    start_halos(true);
    for (int cell = 0; cell < kHotCells; ++cell) levels_[cell] = owns(cell) ? hot(cell) : 0;
    MPI_Allreduce(MPI_IN_PLACE, levels_.data(), kHotCells, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    finish_halos();
    if (!is_dense()) return;
    for (const Index y : {Index{-1}, plan_.rows})
      std::ranges::copy(row(front_, y), row(back_, y).begin());
  }

  std::uint64_t own_digest() {
    std::uint64_t sum = 0;
    for (Index y = 0; y < plan_.rows; ++y)
      sum += digest(row(front_, y), (top() + y) * plan_.columns);
    return sum;
  }

 private:
  bool is_dense() const { return plan_.band_rows() == plan_.rows; }
  Index top() const { return plan_.rows * world_.rank; }
  bool is_in_pod(int rank) const { return rank / world_.pod_size == world_.rank / world_.pod_size; }
  bool owns(int cell) const { return Plan::hot_owner(cell, world_.size) == world_.rank; }
  double& hot(int cell) {
    return row(front_, plan_.hot_row(cell, world_.size) - top())[plan_.hot_column(cell)];
  }
  std::span<double> row(std::vector<double>& buffer, Index y) const {
    return std::span(buffer).subspan((y + 1) * stride_ + 8, plan_.columns);
  }

  // In place, a new row waits in one of two until the next has read the old one.
  void relax_band(Index from) {
    const double forcing = forcing_of(levels_);
    const Index end = from + plan_.band_rows();
    const auto out = [&](Index y) { return row(back_, is_dense() ? y : y % 2 - 1); };
    for (Index y = from; y <= end; ++y) {
      const double* const here = row(front_, y).data();
      if (y < end) relax_row(here - stride_, here, here + stride_, out(y), forcing);
      if (!is_dense() && y > from) std::ranges::copy(out(y - 1), row(front_, y - 1).begin());
    }
    if (is_dense()) front_.swap(back_);
  }

  // One message carries the adds and the owners' values, and all ranks work out the sums.
  void add_in_pod(Index number) {
    constexpr int kEach = 2 * kHotCells;
    std::array<double, kEach> own{};
    for (int cell = 0; cell < kHotCells; ++cell) {
      held_.push_back(own[cell] = inflow(world_.rank, cell, number));
      if (owns(cell)) own[kHotCells + cell] = hot(cell);
    }
    MPI_Allgather(own.data(), kEach, MPI_DOUBLE, gathered_.data(), kEach, MPI_DOUBLE, world_.pod);
    for (int cell = 0; cell < kHotCells; ++cell) {
      const int owner = Plan::hot_owner(cell, world_.size);
      if (!is_in_pod(owner)) continue;
      levels_[cell] = gathered_[owner % world_.pod_size * kEach + kHotCells + cell];
      for (int mate = 0; mate < world_.pod_size; ++mate)
        levels_[cell] += gathered_[mate * kEach + cell];
      if (owns(cell)) hot(cell) = levels_[cell];
    }
  }

  void start_halos(bool across_pods) {
    const auto count = static_cast<int>(plan_.columns);
    for (const int side : {-1, 1}) {
      const int peer = world_.rank + side;
      if (peer < 0 || peer >= world_.size || !(across_pods || is_in_pod(peer))) continue;
      const Index edge = side < 0 ? 0 : plan_.rows - 1;
      MPI_Irecv(row(front_, edge + side).data(), count, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD,
                &requests_.emplace_back());
      MPI_Isend(row(front_, edge).data(), count, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD,
                &requests_.emplace_back());
    }
  }

  void finish_halos() {
    std::array<MPI_Status, 4> unused{};
    MPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), unused.data());
    requests_.clear();
  }

  const World& world_;
  const Plan& plan_;
  Index stride_;
  std::vector<double> front_;
  std::vector<double> back_;
  std::vector<double> gathered_;
  std::vector<double> held_;  // this rank's adds since the last exchange
  std::array<double, kHotCells> levels_{};
  std::vector<MPI_Request> requests_;
};

void run(World& world, const Plan& plan, const std::string& folder, double crash_gap_s) {
  Strip strip(world, plan);
  std::optional<Checkpoints> checkpoints;
  Index step = 0;
  if (crash_gap_s > 0) {
    checkpoints.emplace(world, folder, strip.state().size() / sizeof(float), crash_gap_s);
    step = checkpoints->restore([&](Index, std::span<float> values) {
      std::memcpy(strip.state().data(), values.data(), values.size_bytes());
    });
  }
  strip.exchange();
  Laps laps;
  while (step < plan.steps) {
    for (const Index end = step + plan.steps_in(step / plan.exchange_every); step < end; ++step) {
      world.report_progress(step);
      strip.step(step);
      laps.lap();
    }
    strip.exchange();
    if (!checkpoints || step == plan.steps) continue;
    checkpoints->save_if_due(step, plan.exchange_every, [&](Index, std::span<float> values) {
      std::memcpy(values.data(), strip.state().data(), values.size_bytes());
    });
  }
  if (checkpoints) checkpoints->finish();
  if (world.rank == 0) laps.print("superstep");
  world.print_digest(strip.own_digest());
}

}  // namespace
}  // namespace bench::relax

int main(int argc, char** argv) {
  CLI::App options("Relaxes one array, with a few hot cells, in MPI");
  bench::relax::Plan plan;
  plan.declare(options);
  std::string folder;
  double crash_gap_s = 0;
  options.add_option("--crash-gap", crash_gap_s, "Checkpoint for a crash in this many seconds")
      ->needs(options.add_option("--checkpoints", folder)->envname("CHECKPOINT_FOLDER"));
  return bench::run_mpi(options, argc, argv, [&](bench::World& world) {
    bench::relax::run(world, plan, folder, crash_gap_s);
  });
}
