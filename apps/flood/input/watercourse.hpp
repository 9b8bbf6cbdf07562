// The way that water takes from a cell, down the terrain and through every hollow that it fills.
#pragma once

#include <map>
#include <queue>
#include <vector>

#include "core/problem.hpp"

namespace flood {

// A river may have to rise so far to leave. Surveys are no more exact.
inline constexpr double kHarmlessRise = 0.1;  // m

inline constexpr std::size_t kMostCourseCells = 1 << 20;  // which take a few tenths of a second

// Water that spreads from a cell, always to the lowest one on its shore, also through culverts and
// breaches. It reads only the terrain that it comes near. Each cell is a Finding of its height.
class Spill {
 public:
  enum class Exit : char { kNone, kOutlet, kPump, kHeld };

  // With a `side` above 1, a power of two, it takes squares of so many cells each way for their
  // lowest. So it gets further, and finds no pond higher than it is.
  Spill(const Problem& problem, const Finding& source, Index side = 1);

  Index side() const { return side_; }

  // Floods one more cell. It does not exist if only walls are left.
  Finding next();

  Exit exit_at(const Finding& cell) { return site(cell.row, cell.column).exit; }
  bool is_wall(Index row, Index column) { return site(row, column).bed >= kWall; }

 private:
  struct Site {
    float bed = kWall;
    Exit exit = Exit::kNone;
    bool is_reached = false;
    std::uint8_t down = 0;  // to its lowest cell
    std::uint8_t across = 0;
  };

  Site& site(Index row, Index column);
  void read_tile(const Window& cells);
  void reach(Index row, Index column);

  const Problem& problem_;
  Index side_;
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

struct Course {
  std::vector<Pond> ponds;  // that are deeper than kHarmlessRise, each with its lowest cell first
  bool is_cut_short = false;
};

// Follows the water to an outlet or a held cell, or over a million of the spill's squares.
Course course_of(Spill& spill);

// The lowest of these cells that is an outlet or a pump's intake, or is held at a level.
Finding lowest_way_out(const Problem& problem, const Window& cells);

std::vector<float> values_of(const Field& field, const Window& window);

}  // namespace flood
