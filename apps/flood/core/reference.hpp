#pragma once

#include "core/model.hpp"

namespace flood {

// The scheme at its plainest: the whole grid, one cell at a time, from an old copy to a new one.
// Every faster way of stepping must give its bits.
class Reference {
 public:
  explicit Reference(const Problem& problem);

  // As Model::step, for the whole grid.
  Model::Outcome step(const Tick& tick);

  // As kernel::record_hazards, for the water before the last step.
  void record_hazards(const HazardPeaks& peaks) const;

  Water water() { return now_.water(); }
  const GroundView& ground() const { return ground_.view(); }  // before any breach
  Switchboard& switchboard() { return switchboard_; }

 private:
  const Problem& problem_;
  Ground ground_;
  Forcing forcing_;
  Structures structures_;
  Switchboard switchboard_;
  WaterBuffer now_;
  WaterBuffer before_;
  PlaneBuffer arrived_;
  PlaneBuffer kicks_;
};

}  // namespace flood
