// The way that water takes from a cell, down the terrain and through every hollow that it fills.
#pragma once

#include <map>
#include <queue>
#include <vector>

#include "core/problem.hpp"

namespace flood {

// A river may have to rise so far to leave. Surveys are no more exact.
inline constexpr double kHarmlessRise = 0.1;  // m

// Water that spreads from a cell, always to the lowest one on its shore, also through culverts and
// breaches. It reads only the terrain that it comes near. Each cell is a Finding of its height.
class Spill {
 public:
  enum class Exit : char { kNone, kOutlet, kHeld };

  Spill(const Problem& problem, const Finding& source);

  // Floods one more cell. It does not exist if only walls are left.
  Finding next();

  Exit exit_at(const Finding& cell) { return site(cell.row, cell.column).exit; }
  bool is_wall(Index row, Index column) { return site(row, column).bed >= kWall; }

 private:
  struct Site {
    float bed = kWall;
    Exit exit = Exit::kNone;
    bool is_reached = false;
  };

  Site& site(Index row, Index column);
  void reach(Index row, Index column);

  const Problem& problem_;
  std::map<std::pair<Index, Index>, std::vector<Site>> tiles_;
  std::multimap<std::pair<Index, Index>, Pipe::End> culverts_;  // their outlets, by inlet
  Plane<Site> last_tile_;
  std::priority_queue<Finding, std::vector<Finding>, std::greater<>> shore_;
};

// A hollow that water must fill before it can go on.
struct Pond {
  double level = 0;  // infinite if it has no way out
  std::vector<Finding> cells;
};

// Follows the water to an outlet or a held cell, or over a million cells. Returns the ponds on its
// way that are deeper than kHarmlessRise, each with its lowest cell first.
std::vector<Pond> ponds_on_course(Spill& spill);

// The lowest of these cells that is an outlet or a pump's intake, or is held at a level.
Finding lowest_way_out(const Problem& problem, const Window& cells);

std::vector<float> values_of(const Field& field, const Window& window);

}  // namespace flood
