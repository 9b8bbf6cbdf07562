#pragma once

#include "core/levees.hpp"
#include "core/pipes.hpp"

namespace flood {

// All of a problem's structures. They hold no state, and any number of threads may use them.
struct Structures {
  explicit Structures(const Problem& problem)
      : levees(problem), pipes(problem), breaches(problem) {}

  Levees levees;
  Pipes pipes;
  Breaches breaches;
};

}  // namespace flood
