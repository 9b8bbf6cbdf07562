// The task of taking one piece through the steps of one stage.
//
// It goes tile by tile, and a tile stays in the cache for all the steps. A tile has whole rows of
// the piece. It moves back by the reach at each step, so it needs only the tiles before it, and two
// buffers are enough.
#pragma once

#include "stencil/boundary_copy.hpp"
#include "stencil/pieces.hpp"
#include "stencil/rest_map.hpp"
#include "stencil/weighing.hpp"

namespace polder::stencil {

// Of cells times steps.
struct Tally {
  std::atomic<Index> useful = 0;
  std::atomic<Index> repeated = 0;
  std::atomic<Index> passed = 0;              // those, and the ones that rest
  std::atomic<Index> useful_nanoseconds = 0;  // of CPU time, if the rules have a cost
};

// What all of a team's sweeps share. It changes only while the threads are paused.
struct Setting {
  const FieldStorage& storage;
  BoundaryCopy& boundary_copy;
  Tally& tally;
  const ReachMap& reach_map;
  Scales& scales;
  Grid grid;  // with the reach of the rules
  const core::RawRules* rules = nullptr;
  Index present = 0;                 // the storage's step
  std::optional<Index> copied_step;  // of the boundary copy

  Grid grid_of_rest() const {
    return rules->rest_reach > 0 ? grid.with_reach(rules->rest_reach) : grid;
  }
};

// Some steps of a leg.
struct Stage : Leg {
  std::vector<bool> watched;  // by step of the stage
  Marks* at_start = nullptr;  // these two if cells may rest
  Marks* at_end = nullptr;
};

class Sweep : public Task {
 public:
  // The zone's steps count from the stage's first.
  Sweep(Priority priority, const Setting& setting, const Stage& stage, const Zone& zone,
        const Piece& piece)
      : Task(priority),
        setting_(setting),
        stage_(stage),
        zone_(zone),
        piece_(piece),
        grid_(setting.reach_map.grid_for(setting.grid, piece.hull)),
        moving_(setting.grid) {}

 private:
  bool do_a_portion() override;
  void begin();
  void cut_into_tiles();
  void time_tile(Index number);
  void step_tile(Index number);
  bool is_idle(const Box3& cells) const;
  void step_box(const Box3& box, Index step);
  void settle(const Box3& box, std::span<const Box3> moving) const;
  void mark(const Box3& stepped) const;
  core::RawSlice slice_of(const Box3& cells, Index step) const;

  const Setting& setting_;
  const Stage& stage_;
  const Zone& zone_;
  Piece piece_;
  Grid grid_;  // with the reach that the piece needs
  FirstActiveSteps moving_;
  std::optional<FirstActiveSteps> changed_;  // if any cells rest
  Box3 first_tile_;                          // at the first step
  Index tiles_in_plane_ = 1;
  Index tiles_ = 0;
  Index tiles_done_ = 0;
  Index useful_cells_ = 0;  // these four in the present tile
  Index stepped_cells_ = 0;
  Box3 stepped_hull_;
  Duration settling_{};
};

}  // namespace polder::stencil
