#pragma once

#include "input/section.hpp"
#include "input/terrain.hpp"

namespace flood {

// The way of a pump or a culvert, from a section's `from` to its `to`.
class Route {
 public:
  // The problem must have its levees and its earlier pipes, and outlive it. Throws InputError.
  Route(const Section& section, const Terrain& terrain, const Problem& problem);

  double length() const { return cells_ * problem_.cell_size; }

  // Its strands lie side by side, since one cell cannot pass the flow of a wider mouth.
  Pipe pipe(double width, std::variant<Pump, Culvert> kind) const;

 private:
  double cells_beside_barrels(const Pipe::End& end, double width) const;
  // The ends of so many strands, whose `middle` is that many cells aside.
  std::vector<Pipe::End> mouth(const GridPoint& end, int count, double middle,
                               float wet_level) const;
  GridPoint beside(GridPoint point, double cells_aside) const;
  Pipe::End end_at(const GridPoint& point, const GridPoint& stated) const;

  const Problem& problem_;
  GridPoint from_;
  GridPoint to_;
  double cells_;
};

}  // namespace flood
