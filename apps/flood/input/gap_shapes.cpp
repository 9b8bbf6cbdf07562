#include "input/gap_shapes.hpp"

#include <algorithm>

namespace flood {
namespace {

constexpr double kLongestBuilding = 300;  // m
constexpr Index kLeastLength = 24;        // cells. Coarse buildings line up by chance over fewer
constexpr Index kSlimmestBuilding = 32;   // its length over its width, and twice that for a terrace
constexpr double kNarrowestHouse = 4;     // m
constexpr Index kStoutestSeam = 4;
constexpr double kMostWaver = 1.1;   // cells, of a seam's middle about a straight line
constexpr Index kDeepestNotch = 96;  // cells, over which a ragged shore stays straight by chance
constexpr Index kWidestTile = 1 << 14;

Index building_cells(double cell_metres) { return std::llround(kLongestBuilding / cell_metres); }

// How far its middle lies from the first cell of another one, along them.
double middle_of(const Span& span, const Span& other) {
  return static_cast<double>((span.first - other.first).dot(span.way)) +
         static_cast<double>(span.length - 1) / 2;
}

bool has_neighbour(HeightMap& map, const Span& span) {
  return std::ranges::any_of(std::array{3, 6, 9}, [&](Index away) {
    return map.is_gap(span[-away]) || map.is_gap(span[span.length - 1 + away]);
  });
}

bool is_repeated(HeightMap& map, const Span& span, const Spot& shift) {
  const Span moved{span.first + shift, span.way, span.length};
  if (!map.is_ground(moved[-1]) || !map.is_gap(moved[0])) return false;
  const auto found = span_through(map, moved[0], span.way, span.length);
  return found && found->length == span.length;
}

}  // namespace

std::optional<Span> span_through(HeightMap& map, const Spot& gap, const Spot& way, Index longest) {
  Span span{gap, way, 1};
  for (; span.length <= longest && map.is_gap(span[-1]); ++span.length) span.first = span[-1];
  while (span.length <= longest && map.is_gap(span[span.length])) ++span.length;
  const bool has_ends = map.is_ground(span[-1]) && map.is_ground(span[span.length]);
  return span.length <= longest && has_ends ? std::optional(span) : std::nullopt;
}

bool crosses_seam(HeightMap& map, const Span& span, double cell_metres) {
  const bool is_house_wide = static_cast<double>(span.length) * cell_metres >= kNarrowestHouse;
  const Index slimmest = is_house_wide ? 2 * kSlimmestBuilding : kSlimmestBuilding;
  const Index length = std::max({kLeastLength, kStoutestSeam * span.length,
                                 std::min(slimmest * span.length, building_cells(cell_metres))});
  Index wanted = length - 1;
  Index neighbours = 0;
  const double start = middle_of(span, span);
  // The slopes of the lines from its middle that all spans so far agree with.
  double least = -1;
  double most = 1;
  for (const Index sign : {1, -1}) {
    double middle = start;
    for (Index step = sign, hidden = 0; wanted > 0 && hidden <= kWidestSeam; step += sign) {
      const Spot ahead = span[std::llround(middle)] + span.way.transposed() * step;
      const std::array near{ahead, ahead - span.way, ahead + span.way};
      const auto* gap = std::ranges::find_if(near, [&](const Spot& at) { return map.is_gap(at); });
      if (gap == near.end()) break;
      const auto next = span_through(map, *gap, span.way, span.length + 1);
      const auto steps = static_cast<double>(step);
      if (!next) {  // another seam or a building lies across it
        middle = start + steps * (least + most) / 2;
        ++hidden;
        continue;
      }
      middle = middle_of(*next, span);
      const double low = std::max(least, (middle - start) / steps - kMostWaver / std::abs(steps));
      const double high = std::min(most, (middle - start) / steps + kMostWaver / std::abs(steps));
      if (low > high || next->length < span.length - 1) break;
      least = low;
      most = high;
      hidden = std::max<Index>(hidden - 1, 0);
      // In a town, terraces line up for longer.
      if (has_neighbour(map, *next) && ++neighbours == length / 4) wanted += length;
      --wanted;
    }
  }
  return wanted == 0;
}

std::optional<Window> missing_tile_at(HeightMap& map, const Spot& corner, double cell_metres) {
  for (const Spot& way : {kWays[0], kWays[1]}) {
    for (const Spot& inward : {way.transposed(), way.transposed() * -1}) {
      if (!map.is_ground(corner - way) || map.is_gap(corner - inward)) continue;
      // Two more places tell it from a step of a ragged shore, with no long walk.
      const Spot along = corner + way * (kLeastLength - 1);
      const Spot deep = corner + inward * (kWidestSeam - 1);
      if (!map.is_gap(along) || map.is_gap(along - inward) || !map.is_gap(deep) ||
          map.is_gap(deep - way))
        continue;
      const auto side = span_through(map, corner, way, kWidestTile);
      if (!side || side->length < std::max(kLeastLength, building_cells(cell_metres))) continue;
      Index closed = 0;  // buildings may stand against it
      for (Index at = 0; at < side->length; ++at)
        closed += map.is_gap((*side)[at] - inward) ? 0 : 1;
      const auto ends_hold = [&](Index depth) { return is_repeated(map, *side, inward * depth); };
      Index depth = 1;
      while (depth < kDeepestNotch && ends_hold(depth)) ++depth;
      // The grid's edge gives any bay a straight side, so there the other sides must show more.
      if (!map.is_ground(corner - inward) && depth < kDeepestNotch &&
          map.is_gap((*side)[side->length / 2] + inward * depth))
        continue;
      if (depth < kWidestSeam || 2 * closed < side->length) continue;
      while (depth < kWidestTile && map.is_gap(corner + inward * depth) &&
             map.is_gap((*side)[side->length - 1] + inward * depth))
        ++depth;
      return corner.cell() | ((*side)[side->length - 1] + inward * (depth - 1)).cell();
    }
  }
  return std::nullopt;
}

}  // namespace flood
