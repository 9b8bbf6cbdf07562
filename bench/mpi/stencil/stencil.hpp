// A stencil with a reach of one cell, as it is written in MPI for a slow network. Each rank has a
// block and a deep ring around it, and takes all the steps between two exchanges in cache.
#pragma once

#include <span>
#include <string>

#include "common/box.hpp"
#include "mpi/world.hpp"

namespace bench {

// One rank's cells. A step must leave the values before it, unless it comes as one box.
class Model {
 public:
  virtual ~Model() = default;

  // Comes before these steps are taken anywhere.
  virtual void prepare(Index /*first*/, Index /*count*/) {}

  // Those that the step with this number reads.
  virtual std::span<const Field> fields(Index step) const = 0;
  virtual void step(const Box& box, Index step) = 0;

  // A message or a checkpoint has just set these cells in fields(step).
  virtual void note_set(const Box& /*box*/, Index /*step*/) {}
};

struct Schedule {
  Index steps = 0;
  Index exchange_every = 0;
  Triple tile{};        // which should fit the cache
  bool overlap = true;  // steps what needs no ring while the ring travels
  bool flat = false;    // makes an all-reduce at each exchange, as for a time step
  double crash_gap_s = 0;
  std::string checkpoint_folder;

  // Adds the options that change the above.
  void declare(CLI::App& options);
};

// The cells that a rank's model must hold.
Box with_ring(const Box& block, const Box& grid, const Schedule& schedule);

// Collective. Takes the model from step 0, or from a checkpoint, to the end.
void run_stencil(World& world, const Box& grid, std::span<const Box> blocks,
                 const Schedule& schedule, Model& model);

}  // namespace bench
