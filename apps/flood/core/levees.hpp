#pragma once

#include "core/breaches.hpp"
#include "core/by_cell.hpp"

namespace flood {

// All of a problem's levees and weirs. A face with any crest above the ground on both its sides
// gets the flow of a weir in place of the scheme's. So does a flank of a breach that has begun.
class Levees {
 public:
  // A length of crest that has one height at any time.
  struct Part {
    float height = 0;
    float coefficient = 0;              // as if it were as long as its face
    std::vector<std::size_t> breaches;  // that lower it
  };

  // Of all that lie on a face, a gate, or else the highest.
  struct Piece : CellFace {
    std::size_t levee = 0;
    std::vector<Part> parts;  // side by side
    float length = 0;         // of them all, in cells
    bool is_flank = false;    // then that length is at least 1
  };

  explicit Levees(const Problem& problem);

  const ByCell<Piece>& pieces() const { return pieces_; }

  // Sets those faces of the box in `next`, from the depths of the box and its far sides.
  void spill(const Tick& tick, const scheme::Coefficients& step, const GroundView& ground,
             const Nodes& nodes, const WaterView& old, const Plane<const float>& depth,
             const Water& next, const Window& box) const;

  // The faces of these cells that it sets.
  std::vector<CellFace> standing(const Tick& tick, const GroundView& ground, const Nodes& nodes,
                                 const Window& cells) const;

 private:
  void for_each_standing(const Tick& tick, const GroundView& ground, const Nodes& nodes,
                         const Window& cells, const auto& action) const;

  const Problem& problem_;
  Breaches breaches_;
  ByCell<Piece> pieces_;
  ByCell<Piece> flanks_;  // the first part of each is its breach's
};

}  // namespace flood
