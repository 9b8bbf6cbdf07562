#pragma once

#include "core/clock.hpp"
#include "core/ground.hpp"

namespace flood {

// The cells whose water may set a breach off, and which own the faces that it lowers.
inline Window in_and_around(const Breach& breach, const Problem& problem) {
  return breach.cells.grown(1) & problem.grid();
}

// From where to where it lowers a crest, in shares of that crest's length. Neither, if the first is
// not less.
std::pair<double, double> gap_in(const Crest& crest, const Breach& breach);

// What is left of a height, so long after the breach began.
float worn_down(const Breach& breach, float height, double seconds);

// All of a problem's breaches. One that waits for a level begins in the cell where the water
// reaches it, and each cell tells those around it.
class Breaches {
 public:
  explicit Breaches(const Problem& problem)
      : problem_(problem), first_nodes_(Wiring(problem).first_of_breach) {}

  // Sets the nodes in the box.
  void watch(const Tick& tick, const GroundView& ground, const WaterView& old, const Nodes& nodes,
             const Window& box) const;

  // When it began or will begin, as far as this cell in or around it knows.
  std::optional<double> start_of(std::size_t breach, const Nodes& nodes, Index row,
                                 Index column) const;

  // The ground of these cells at that time. Its bed may lie in this thread's memory, until the next
  // call.
  GroundView lowered(GroundView ground, const Nodes& nodes, double time, const Window& cells) const;
  // That of a crest in this breach.
  float lowered(std::size_t breach, const CellFace& face, float crest, const Nodes& nodes,
                double time) const;

  // That bed alone, for results. Absent if the problem has no breaches.
  Plane<const float> bed_at(double time, const GroundView& ground, const Nodes& nodes,
                            const Window& cells) const {
    return first_nodes_.empty() ? Plane<const float>() : lowered(ground, nodes, time, cells).bed;
  }

 private:
  std::size_t node_at(std::size_t breach, Index row, Index column) const;

  const Problem& problem_;
  std::vector<std::size_t> first_nodes_;
};

}  // namespace flood
