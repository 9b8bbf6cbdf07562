// What a scenario says of the structures that its grid cannot resolve. Heights are in metres on the
// bed's datum.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "core/series.hpp"
#include "core/window.hpp"

namespace flood {

// A cell's centre is at its index plus a half.
struct GridPoint {
  double row = 0;
  double column = 0;
};

using Segment = std::array<GridPoint, 2>;

// The east or the south face of a cell.
struct CellFace {
  Index row = 0;
  Index column = 0;
  bool is_south = false;
  bool is_reversed = false;  // flow to the west or north counts as positive

  Index next_row() const { return row + (is_south ? 1 : 0); }
  Index next_column() const { return column + (is_south ? 0 : 1); }
  Window both_cells() const { return {row, column, next_row() + 1, next_column() + 1}; }
};

// One face's piece of a levee.
struct Crest {
  CellFace face;
  float height = 0;
  float length = 1;  // in cells. It is less where a stair of faces stands for an oblique line
  Segment drawn;     // the part of the line that it stands for
  bool is_beside_last =
      false;  // it shares the face of the crest before it, and does not stand behind that
  bool is_narrow = false;  // it is in a gate or a notch of at most kWidestNarrows
  float rise = 0;          // along what is drawn. `height` is that of the middle
  Segment segment;         // the whole one of which it is a part
};

// Whole faces would give an opening of up to so many cells a wrong width. So it stays a weir of its
// drawn length where it is open to the ground.
inline constexpr double kWidestNarrows = 8;

inline constexpr float kBroadCrest = 1.705F;  // its free flow in m2/s for a head of 1 m

// A levee or a weir: a thin wall between cells, over which water spills.
struct Levee {
  std::string name;
  std::vector<Crest> crests;
  float coefficient = kBroadCrest;
  std::optional<Series> gate;  // if set, the height of all its crests
  std::vector<Segment> drawn;  // the segments that its crests stand for
};

struct Pump {
  // Of the water at its first end.
  struct Switch {
    float start_level = 0;
    float stop_level = 0;  // below the other
  };

  Series discharge;              // m3/s, not negative
  std::optional<Switch> levels;  // with none, it always runs
};

struct Culvert {
  float width = 1;
  float height = 1;
  bool is_round = false;  // both are then its diameter
  float length = 0;
  std::optional<float> invert;  // its floor. Else the higher ground of its ends
  float loss = 1.5F;            // at its inlet and outlet together, in velocity heads
  float manning = 0.013F;
  bool has_flap = false;  // so that water only enters at its first end
};

// Takes water from one place to another, however far apart they are.
struct Pipe {
  struct End {
    Index row = 0;
    Index column = 0;

    Window cell() const { return {row, column, row + 1, column + 1}; }
    bool operator==(const End&) const = default;
  };

  struct Strand {
    End from;
    End to;

    bool operator==(const Strand&) const = default;

    // The steps that news takes from one to the other.
    Index delay() const {
      return std::max({Index{1}, std::abs(from.row - to.row), std::abs(from.column - to.column)});
    }
  };

  std::string name;
  std::vector<Strand> strands;  // one for each cell of its width. They share its flow evenly
  std::variant<Pump, Culvert> kind;
  std::vector<Strand> strands_of_0_4 = strands;  // where a job of that release has its nodes
  Strand stated;                                 // the cells that the scenario names
};

// Lowers the ground of some cells, and the crests on their faces, at an even pace.
struct Breach {
  // As the members below.
  struct Gap {
    Window cells;
    std::optional<Segment> box;
    std::vector<Crest> flanks;
  };

  std::string name;
  Window cells;
  double start = 0;
  std::optional<float> level;  // if set, it starts once water in or beside the cells is so high
  double duration = 0;
  float bottom = 0;
  // Its north-west and south-east corners. If set, crests sink only as far as they are drawn in it.
  std::optional<Segment> box;
  // In a dike of the terrain, the faces towards one side, with the height of the intact ground.
  // Together they are as long as the gap is drawn.
  std::vector<Crest> flanks;
  Window cells_of_0_4 = cells;  // around which a job of that release has its nodes
  Gap by_centres;               // for a job that began before a box sank all cells that it touches

  void set(const Gap& gap) {
    std::tie(cells, box, flanks) = std::tie(gap.cells, gap.box, gap.flanks);
  }
  bool takes(const CellFace& face) const { return !(face.both_cells() & cells).empty(); }
};

}  // namespace flood
