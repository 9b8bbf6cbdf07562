#include "core/gaps.hpp"

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/problem.hpp"

namespace flood {
namespace {

constexpr Index kWidestGap = 32;  // cells
constexpr Index kLongestApproach = 16;
constexpr Index kLongestJet = 32;
constexpr Index kShortestStretch = 2;  // cells that count as open, or as narrow
constexpr Index kNarrowing = 3;  // the open ground is so many times as wide, and two cells more
static_assert(kLongestApproach + kLongestJet + kNarrowing * kWidestGap + 2 < kGapReach);

constexpr float kLeastBank = 0.5F;    // m
constexpr float kHighestBank = 100;   // m, for a wall
constexpr float kUnevenness = 0.15F;  // m. Open ground with a deeper channel is no wider than that
constexpr float kLeastKerb = 0.05F;   // m. Nor with a shallower one that runs on, as a road does
constexpr Index kKerbCells = 8;
constexpr float kLeastRoadSlope = 0.0015F;  // Slower water is not held back by a gap

constexpr std::size_t kLinesPastAShed = 2;  // of sight, which it may block

// A direction, whose longer part is kTurns cells.
constexpr Index kTurns = 4;
struct Way {
  constexpr Way(Index east = 0, Index south = 0)
      : east(static_cast<std::int16_t>(east)), south(static_cast<std::int16_t>(south)) {}

  std::int16_t east;
  std::int16_t south;

  Way operator-() const { return {-east, -south}; }
  Way turned() const { return {south, -east}; }

  Index squared_length(Index cells) const { return cells * cells * (east * east + south * south); }

  // After so many cells in the longer direction.
  Index offset(Index cells, Index stride) const {
    const auto part = [&](Index of) {
      return (2 * cells * of + (of < 0 ? -kTurns : kTurns)) / (2 * kTurns);
    };
    return part(south) * stride + part(east);
  }
};

// Half a circle.
constexpr auto kWays = [] {
  std::array<Way, 4 * kTurns> ways{};
  for (Index turn = 0; turn < 2 * kTurns; ++turn) {
    ways[2 * turn] = {kTurns, turn - kTurns};
    ways[2 * turn + 1] = {kTurns - turn, kTurns};
  }
  return ways;
}();

// The ground as one cell sees it.
struct View {
  const float* bed;
  Index stride;
  float cell_size;

  View moved(Way way, Index cells) const {
    return {bed + way.offset(cells, stride), stride, cell_size};
  }

  // The cells before the first that is as high as `level`, up to `most`.
  Index room(Way way, float level, Index most) const {
    Index cells = 0;
    while (cells < most && *moved(way, cells + 1).bed < level) ++cells;
    return cells;
  }

  // The same before a bank that is climbed in one cell, on ground of any slope.
  Index cells_to_wall(Way way, Index most) const {
    Index cells = 0;
    while (cells < most && *moved(way, cells + 1).bed < *moved(way, cells).bed + kLeastBank)
      ++cells;
    return cells;
  }
};

// A line through a cell from bank to bank.
struct Span {
  Way way;
  Index ahead;
  Index behind;

  Index cells() const { return ahead + behind + 1; }
  Index bank_cells() const { return cells() + 2; }
  Index open_cells() const { return kNarrowing * cells() + 2; }
  Index squared_length() const { return way.squared_length(cells()); }
};

// The ground so many cells along a bank. A thin one at an angle strays from the line.
float bank_at(const View& cell, Way way, Index cells, float enough = kWall) {
  const View on = cell.moved(way, cells);
  float top = *on.bed;
  for (Index aside = 1; aside <= 1 + cells / 8 && top < enough; ++aside)
    top = std::max({top, *on.moved(way.turned(), aside).bed, *on.moved(-way.turned(), aside).bed});
  return top;
}

// Water would go round a bank that is shorter than the span.
bool has_long_banks(const View& cell, const Span& span) {
  const float level = *cell.bed + kLeastBank;
  for (Index cells = span.bank_cells(); cells > 0; --cells) {
    if (bank_at(cell, span.way, span.ahead + cells, level) < level ||
        bank_at(cell, -span.way, span.behind + cells, level) < level)
      return false;
  }
  return true;
}

float lower_bank(const View& cell, const Span& span) {
  float ahead = *cell.bed;
  float behind = *cell.bed;
  for (Index cells = 1; cells <= span.bank_cells(); ++cells) {
    ahead = std::max(ahead, bank_at(cell, span.way, span.ahead + cells));
    behind = std::max(behind, bank_at(cell, -span.way, span.behind + cells));
  }
  return std::min(std::min(ahead, behind) - *cell.bed, kHighestBank);
}

bool is_as_wide(const View& cell, Way way, float level, Index cells) {
  return cell.room(way, level, cells) + cell.room(-way, level, cells) >= cells;
}

// Whether another gap opens straight ahead, as across a street. Water from it arrives as a jet.
// Ground that narrows by degrees is none.
bool faces_a_gap(const View& open, const Span& span, Way way) {
  Index last_open = 0;
  Index narrow = 0;
  const Index most = open.cells_to_wall(way, kLongestJet);
  for (Index cells = 1; cells <= std::min(most, last_open + 2 * kShortestStretch); ++cells) {
    const View on = open.moved(way, cells);
    const float bank = *on.bed + kLeastBank;
    if (is_as_wide(on, span.way, bank, span.open_cells())) last_open = cells;
    narrow = is_as_wide(on, span.way, bank, span.open_cells() / 2) ? 0 : narrow + 1;
    if (narrow == kShortestStretch) return true;
  }
  return false;
}

// Whether one line of sight within 45 degrees of the way is twice as long as several others, as at
// a junction of streets. Those across a river or a lake are more alike.
bool is_junction(const View& open, const Span& span, Way way) {
  const View middle = open.moved(span.way, (span.ahead - span.behind) / 2);
  const Index most = kNarrowing * span.bank_cells();
  std::vector<Index> sights;
  for (const Way either : kWays) {
    const Index along = either.east * way.east + either.south * way.south;
    if (2 * along * along < either.squared_length(1) * way.squared_length(1)) continue;
    sights.push_back(
        either.squared_length(1 + middle.cells_to_wall(along > 0 ? either : -either, most)));
  }
  std::ranges::sort(sights);
  return sights.back() > 4 * sights[kLinesPastAShed];
}

// Whether the way falls toward the gap, with higher ground to both sides. Bumps cancel out.
bool lies_between_kerbs(const View& open, const Span& span, Way way) {
  const Index length = open.room(way, *open.bed + kLeastBank, kKerbCells);
  if (*open.moved(way, length).bed - *open.bed <=
      kLeastRoadSlope * open.cell_size * static_cast<float>(length))
    return false;
  float excess = 0;
  for (Index cells = 0; cells <= length; ++cells) {
    const View on = open.moved(way, cells);
    for (const Way side : {span.way, -span.way}) {
      const Index width = on.room(side, *on.bed + kLeastBank, span.open_cells() / 2);
      for (Index aside = 1; aside <= width; ++aside)
        excess += std::max(*on.moved(side, aside).bed - *on.bed, -kLeastBank) - kLeastKerb;
    }
  }
  return excess > 0;
}

// Whether the span cuts off a corner of the grid, which is no gap although an edge there may be
// open. Behind a breach the ground widens, even if it ends soon.
bool leads_into_a_corner(const View& cell, const Span& span, Way way) {
  const Index room = cell.room(way, *cell.bed + kLeastBank, span.cells());
  const float higher_bank = std::max(*cell.moved(span.way, span.ahead + 1).bed,
                                     *cell.moved(-span.way, span.behind + 1).bed);
  if (room == span.cells() || higher_bank < kWall) return false;
  const View last = cell.moved(way, room);
  return !is_as_wide(last, span.way, std::min(*cell.bed, *last.bed) + kLeastBank,
                     span.bank_cells());
}

// The cells to the open ground in one direction, or 0.
std::int16_t cells_to_open_ground(const View& cell, const Span& span, Way way) {
  if (leads_into_a_corner(cell, span, -way)) return 0;
  const Index most = cell.room(way, *cell.bed + kLeastBank, kLongestApproach);
  Index open = 0;
  for (std::int16_t cells = 1; cells <= most; ++cells) {
    const View before = cell.moved(way, cells);
    const float level = std::max(*cell.bed, *before.bed) + kUnevenness;
    open = is_as_wide(before, span.way, level, span.open_cells()) ? open + 1 : 0;
    if (open < kShortestStretch) continue;
    const bool is_false = faces_a_gap(before, span, way) || is_junction(before, span, way) ||
                          lies_between_kerbs(before, span, way);
    return is_false ? 0 : cells;
  }
  return 0;
}

Gap gap_across(const View& cell, const Span& span) {
  const Way through = span.way.turned();
  const std::int16_t before = cells_to_open_ground(cell, span, -through);
  const std::int16_t beyond = cells_to_open_ground(cell, span, through);
  if (before == 0 && beyond == 0) return {};
  return {lower_bank(cell, span), through.east, through.south, before, beyond};
}

// So many cells of a row look for banks together, in vectors.
constexpr Index kRun = 32;
static_assert(kRun + kWidestGap <= kGapReach);

std::array<float, kRun> highest_toward(const View& first, Way way) {
  std::array<float, kRun> highest;
  highest.fill(-kWall);
  for (Index cells = 1; cells <= kWidestGap; ++cells) {
    const float* const there = first.moved(way, cells).bed;
    for (Index at = 0; at < kRun; ++at)
      highest[at] = highest[at] > there[at] ? highest[at] : there[at];
  }
  return highest;
}

// Takes the span in this direction, if it is shorter and has long banks.
void try_span(const View& cell, Way way, std::optional<Span>& shortest) {
  const float bank = *cell.bed + kLeastBank;
  const Index ahead = cell.room(way, bank, kWidestGap);
  const Span span{way, ahead, cell.room(-way, bank, kWidestGap - ahead)};
  if (span.cells() > kWidestGap) return;
  if (shortest && span.squared_length() >= shortest->squared_length()) return;
  if (has_long_banks(cell, span)) shortest = span;
}

void find_in_run(const View& first, std::span<Gap> gaps) {
  std::array<std::optional<Span>, kRun> shortest;
  for (const Way way : kWays) {
    const auto ahead = highest_toward(first, way);
    const auto behind = highest_toward(first, -way);
    for (std::size_t at = 0; at < gaps.size(); ++at) {
      if (first.bed[at] < kWall && std::min(ahead[at], behind[at]) >= first.bed[at] + kLeastBank)
        try_span({first.bed + at, first.stride, first.cell_size}, way, shortest[at]);
    }
  }
  for (std::size_t at = 0; at < gaps.size(); ++at) {
    if (shortest[at])
      gaps[at] = gap_across({first.bed + at, first.stride, first.cell_size}, *shortest[at]);
  }
}

}  // namespace

void find_gaps(const Plane<const float>& bed, float cell_size, const Plane<Gap>& gaps) {
  const Window& window = gaps.window;
  for (Index row = window.top; row < window.bottom; ++row) {
    for (Index left = window.left; left < window.right; left += kRun) {
      find_in_run({bed.at(row, left), bed.stride, cell_size},
                  std::span(gaps.at(row, left), std::min(kRun, window.right - left)));
    }
  }
}

}  // namespace flood
