#pragma once

#include "core/forcing.hpp"
#include "core/kernel.hpp"
#include "core/structures.hpp"

namespace flood {

// Steps boxes of the grid with the vector kernel, from an old copy of the water to a new one. It
// holds no cells, and any number of threads may call it at once.
class Model {
 public:
  // The problem must outlive the model.
  explicit Model(const Problem& problem)
      : problem_(problem), forcing_(problem), structures_(problem) {}

  // What all boxes share in one step.
  using Terms = Forcing::Dose;
  // For boxes within `cells`. Only one thread at a time may ask. Throws InputError.
  Terms terms(const Tick& tick, const Window& cells);

  struct Outcome {
    Survey found;            // in the box
    Volumes moved;           // in `counted`
    Window moving;           // the rest of the box was dry, and is as it was
    Plane<const float> bed;  // as the step had it, and as Breaches::lowered gives it
    float deepest = 0;       // no old water in the box with its far sides is deeper
  };

  // Sets `box` in `next` from the cells within the tick's reach of it. `counted` is part of the
  // box. Throws InputError if a given time step is too long for the box's water, or an inflow too
  // great. `nodes` are needed if the problem has any.
  Outcome step(const Terms& terms, const GroundView& ground, const WaterView& old,
               const Water& next, const Window& box, const Window& counted = {},
               kernel::Cells cells = kernel::Cells::kAnywhere, const Nodes& nodes = {}) const;

  // A cell's new value depends on cells more than one away only within the reach of such ground.
  bool may_be_deep(const scheme::DeepWater& deep, const GroundView& ground,
                   const Window& box) const;

  // A cell that has only resting cells around it keeps its values, unless a step stirs it.
  bool rests(const GroundView& ground, const WaterView& water, const Window& box) const;
  std::vector<Window> stirred(std::span<const Terms> steps) const;

 private:
  Outcome step_panels(const Terms& terms, const GroundView& ground, const WaterView& old,
                      const Water& next, const Window& box, const Window& counted,
                      kernel::Cells cells, const Nodes& nodes) const;
  void correct_deep_faces(const Terms& terms, const GroundView& ground, const WaterView& old,
                          const Water& next, const Window& box, const Nodes& nodes) const;
  Outcome step_panel(const Terms& terms, GroundView ground, const WaterView& old, const Water& next,
                     const Window& panel, const Window& counted, kernel::Cells cells,
                     const Nodes& nodes) const;
  float least_depth() const;

  const Problem& problem_;
  Forcing forcing_;
  Structures structures_;
};

}  // namespace flood
