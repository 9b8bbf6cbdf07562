#pragma once

#include "core/breaches.hpp"
#include "core/by_cell.hpp"
#include "core/resumed_water.hpp"

namespace flood {

// All of a problem's levees and weirs. A face with any crest above the ground on both its sides
// gets the flow of a weir in place of the scheme's. So does a narrow opening, and a flank of a
// breach that has begun.
class Levees {
 public:
  // A length of crest that has one height at any time.
  struct Part {
    float height = 0;
    float coefficient = 0;              // as if it were as long as its face
    std::vector<std::size_t> breaches;  // that lower it
    std::optional<std::size_t> levee;   // none in an opening or a flank
    bool is_reversed = false;           // as a face, for that levee
  };

  // Of all that lie on a face, a gate, or else the highest.
  struct Piece : CellFace {
    std::optional<std::size_t> gate;  // that levee's crest is the least of each part
    std::vector<Part> parts;          // side by side
    float length = 0;                 // of them all, in cells
    bool is_flank = false;            // then that length is at least 1
    bool is_narrow = false;  // it is a weir even where all its parts are down to the ground
    std::vector<std::size_t> met_gates;  // that cross `gate` here, and count as it does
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

  // Each part's share of a flow to the east or south, from the water in the piece's own cell.
  std::vector<double> shares(const Piece& piece, double time, const Nodes& nodes, WaterColumn own,
                             float flow) const;

 private:
  float crest_of(const Piece& piece, const Part& part, const Nodes& nodes, double time) const;
  void for_each_standing(const Tick& tick, const GroundView& ground, const Nodes& nodes,
                         const Window& cells, const auto& action) const;

  const Problem& problem_;
  Breaches breaches_;
  ByCell<Piece> pieces_;
  ByCell<Piece> flanks_;  // the first part of each is its breach's
};

}  // namespace flood
