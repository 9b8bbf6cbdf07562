#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/batch.hpp"

namespace flood {

// Steps one block of the grid in place. It holds only what can be worked out again from the
// problem, so a rollback needs nothing but the Water and the stores of its seams.
//
// Every Water given to it covers with_halo(block), laid out as in a PlaneBuffer. A step of a region
// inside the block writes that region, and reads a halo around it. Errors travel one cell a step,
// so a ring that must last K more steps is stepped K + 1 cells wide.
class Stepper {
 public:
  // Reads the terrain of with_halo(block). Only cells in `owned` are checked for stability, counted
  // in volumes and recorded in peaks. The problem must outlive the stepper.
  Stepper(const Problem& problem, const Window& block, const Window& owned);

  // Writes the state at time 0, halo included.
  void fill_initial(const Water& water);

  // Later steps update these, which cover the block's owned cells.
  void keep_peaks(const Peaks& peaks) { site_->peaks = peaks; }
  void record_initial_peaks(const Water& water);

  // The two halves of a turn. The first takes task `turn` for the rows which the blocks above and
  // below need (the block's first kReachAfter and last kReachBefore), so that those can travel
  // during the second. The halo must keep its old values until the end of the second.
  //
  // Both throw InputError if a given time step is too long for the depth of an owned cell.
  void step_edges(const Water& water, const Batch& batch, Index turn);
  void step_band(const Water& water, const Batch& batch, Index turn);

  // All of a batch's turns, for a block with no neighbours.
  void step_alone(const Water& water, const Batch& batch);

  // Dry cells are skipped, so call one of these after writing to any cell in the block's rows. The
  // second is for cells that are not owned.
  void forget_dry_cells() { site_->wet.mark(with_halo(site_->block)); }
  void forget_dry_ring() { site_->wet.mark({with_halo(site_->block), site_->owned}); }

  // Chosen time steps raise this to the depth of each owned cell that they start from.
  float& deepest() { return site_->deepest; }

  const Ground& ground() const { return site_->ground; }
  RowForcing& forcing() { return site_->forcing; }

 private:
  void sweep_alone(const Water& water, Pass pass);
  void sweep_together(const Water& water, std::span<const Pass> passes);
  std::vector<Index> cut_into_panels(std::span<const Pass> passes) const;

  std::unique_ptr<Site> site_;  // stays put for the sweeps when the stepper moves
  std::vector<Sweep> sweeps_;
  std::vector<float> panel_seams_;

  // Lone sweeps go south (+1) and north (-1) by turns, so each starts with rows that are in cache.
  Index heading_ = 1;
};

}  // namespace flood
