// What makes a stencil's fields global arrays. Part of the untyped core (polder/core.hpp).
#pragma once

#include "polder/core.hpp"

namespace polder::core {

// Holds one box of a grid on each worker, in memory of its own. The boxes tile the grid.
class FieldHolder {
 public:
  virtual ~FieldHolder() = default;

  virtual Box<3> held_box() = 0;                      // empty until its first use
  virtual RawView held_cells(std::size_t field) = 0;  // a use. It calls no code of the program
  virtual RawView view(StepId step, std::size_t field, bool changes) = 0;  // as the program's own
  virtual bool is_inherited() const = 0;
  virtual void will_land_writes(std::size_t field) = 0;  // in its held cells
  virtual void note_wait() = 0;                          // after each, also on the way back in
};

struct HeldField {
  std::shared_ptr<FieldHolder> holder;
  std::size_t number = 0;  // in the holder
  std::string name;
  Element element;
  std::size_t dimensions = 0;
  Box<3> bounds;
  Access access = Access::kOpen;
};

// After a swap, lets the superstep start collectives again, which its next swap must then carry.
void go_on_after_swap(Worker& worker, StepId step);

}  // namespace polder::core
