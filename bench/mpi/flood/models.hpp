// One rank's part of a flood with a fixed time step, on polder-flood's kernel.
#pragma once

#include <memory>

#include "core/model.hpp"
#include "mpi/stencil/stencil.hpp"

namespace bench {

class Flood : public Model {
 public:
  virtual const flood::Water& water(Index step) const = 0;
};

// Both hold these cells at time 0. The problem must outlive them.
std::unique_ptr<Flood> flood_in_two_buffers(const flood::Problem& problem, const Box& cells);

// For an exchange at every step, where no cell stays in cache, and a second buffer would take half
// as much memory traffic again. Each step must come as one box.
std::unique_ptr<Flood> flood_in_place(const flood::Problem& problem, const Box& cells);

inline flood::Window window_of(const Box& box) {
  return {box.begin[1], box.begin[2], box.end[1], box.end[2]};
}

}  // namespace bench
