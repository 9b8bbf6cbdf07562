#pragma once

#include "core/nodes.hpp"
#include "core/structure_plans.hpp"
#include "core/water.hpp"

namespace flood {

// One end of a culvert's strand in one step. It learns only after a round trip what its water has
// done to the other end (journal/flood-structures.md).
class CulvertEnd {
 public:
  struct Setting {
    double share = 1;  // of the barrel
    double crowd = 1;  // the ends in its cell
    double round_trip_steps = 0;
    double step = 0;  // s
    double cell_size = 0;
    bool is_beside_pump = false;
  };

  // `state` must outlive it, and has not yet been changed in this step.
  CulvertEnd(const Culvert& culvert, const Setting& setting, NodeState& state);

  // Sets what it says of its cell. Call this first.
  void sense(float bed, const WaterView& old, Index row, Index column);

  // The m3/s that may leave here beyond those that entered, or if negative are held back.
  double more_let_out() const;
  // The depth that may leave here, where this step has already added `surplus`. The rest goes back.
  double room(float surplus) const;
  // In m3/s.
  double let_in() const;

 private:
  float head_around(const WaterView& old, Index row, Index column) const;
  double most_change(double gain, double area) const;
  double wave_gain() const;

  const Culvert& culvert_;
  Setting at_;
  double area_per_step_;
  NodeState& state_;
  Signal said_before_;
  double wave_before_;
};

}  // namespace flood
