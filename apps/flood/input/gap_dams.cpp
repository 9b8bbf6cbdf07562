#include "input/gap_dams.hpp"

#include <algorithm>
#include <set>

#include "input/ground_search.hpp"
#include "input/watercourse.hpp"

namespace flood {
namespace {

// A dam holds back at least all of these. Less is a puddle behind a house.
constexpr double kLeastRise = 0.5;     // m
constexpr double kLeastVolume = 2000;  // m3
constexpr double kLeastCells = 32;     // times that rise, since coarse ground has coarse hollows

constexpr double kDeepestPool = 2;        // m. Water that finds lower ground than that runs away
constexpr double kTolerance = 1e-6;       // m
constexpr double kWidestCourtyard = 150;  // m, each way from the gap

// In cells. Most holes are buildings, and are done with after a short look.
constexpr Index kShortLook = 40;
constexpr Index kWidestHole = 256;
constexpr Index kSight = kWidestHole + 32;  // so a way round a round hole is in sight
constexpr Index kLongestRay = 1 << 14;
constexpr Index kLeastValley = 12;

class DamSearch {
 public:
  DamSearch(const Problem& problem, HeightMap& map, const Spot& foot)
      : problem_(problem),
        map_(map),
        foot_(foot),
        floor_(map[foot]),
        area_(problem.cell_size * problem.cell_size),
        least_(std::max(kLeastVolume / area_, kLeastCells * kLeastRise)) {}

  std::optional<Dam> find(const GapWater& water) {
    const auto is_lower = [&](const Spot& at) { return rank(at) < rank(foot_); };
    const auto has_lower_shore = [&](const Spot& way) {
      return is_lower(foot_ + way) && is_beside_gap(foot_ + way);
    };
    if (std::ranges::any_of(kSides, has_lower_shore)) return std::nullopt;
    const Patch shore = low_shore(foot_, is_lower);
    if (shore.has_ended_early()) return std::nullopt;
    if (const Patch near = hole(shore, kShortLook); near.is_whole()) {
      const auto is_near_by_ground = [&](const Spot& far) { return has_short_way_round(far); };
      if (std::ranges::all_of(far_shores(near, shore), is_near_by_ground)) return std::nullopt;
    }

    // No far shore gives a smaller pond than this one.
    Basin basin(map_, foot_, kSight);
    const auto least = pond_at(basin, level_that_counts(basin, floor_), std::nullopt);
    if (!least || !water.fills(map_, *least, Sources::kAll) || is_courtyard(foot_))
      return std::nullopt;

    const Patch wide = hole(shore, kWidestHole);
    const Window around = wide.bounds().grown(1);
    const bool is_enclosed = wide.is_whole() && (around & map_.grid()) == around;
    for (const Spot& far : far_shores(wide, shore)) {
      if (!is_enclosed && !leads_away(far)) continue;
      const double sill = sill_towards(far);
      if (!pond_at(basin, level_that_counts(basin, sill), far)) continue;
      const double there = level_that_takes_water(far);
      const auto pond = pond_at(basin, level_that_counts(basin, std::max(sill, there)), far);
      if (!pond || is_courtyard(far)) continue;
      // Every outline of a survey cuts off some valley, and rain falls in all of them.
      const bool is_outline = !is_enclosed && (there >= map_[far] + kLeastRise || !is_cut_off(far));
      if (!water.fills(map_, *pond, is_outline ? Sources::kSeaAndRivers : Sources::kAll)) continue;
      const Window between = (shore.bounds() | low_shore(far).bounds()).grown(kLeastValley);
      const Spot way =
          *std::ranges::find_if(kWays, [&](const Spot& one) { return map_.is_gap(foot_ + one); });
      return Dam{foot_ + way, far, wide.is_whole() ? wide.bounds() : between & map_.grid(),
                 least_ * area_, kLeastRise};
    }
    return std::nullopt;
  }

 private:
  std::pair<double, Spot> rank(const Spot& at) { return {map_[at], at}; }

  bool is_beside_gap(const Spot& at) {
    return std::ranges::any_of(kWays, [&](const Spot& way) { return map_.is_gap(at + way); });
  }

  // Whether a cell is under the least pond that could stand between the foot and `far`.
  auto is_low_for(const Spot& far) {
    return [this, level = std::max(floor_, map_[far]) + kLeastRise](const Spot& at) {
      return map_[at] < level;
    };
  }

  Patch low_shore(const Spot& from, const auto& is_enough) {
    const auto is_low = is_low_for(from);
    const auto admits = [&](const Spot& at) { return is_low(at) && is_beside_gap(at); };
    return {from, kSight, kSides, admits, is_enough};
  }

  Patch low_shore(const Spot& from) {
    return low_shore(from, [](const Spot&) { return false; });
  }

  // With that shore, whose lowest cell may lie beside another gap than the one that dams.
  Patch hole(const Patch& shore, Index radius) {
    return {foot_, radius, kWays, [&](const Spot& at) { return map_.is_gap(at) || shore.has(at); }};
  }

  // The low points of the hole's other shores, the lowest first.
  std::vector<Spot> far_shores(const Patch& hole, const Patch& shore) {
    std::vector<std::pair<double, Spot>> cells;
    const auto add = [&](const Spot& at) {
      if (map_.is_ground(at) && !shore.has(at)) cells.push_back(rank(at));
    };
    for (const Spot& gap : hole.cells()) {
      for (const Spot& way : map_.is_gap(gap) ? std::span<const Spot>(kWays) : kSides.first(0))
        add(gap + way);
    }
    // On a plain, a way round a wider hole would be out of sight.
    for (const Spot& way : shore.is_whole() && !hole.is_whole() ? kSides : kSides.first(0)) {
      Index steps = 1;
      while (steps < kLongestRay && map_.is_gap(foot_ + way * steps)) ++steps;
      if (steps > kWidestHole) add(foot_ + way * steps);
    }
    std::ranges::sort(cells);
    std::set<Spot> lower;
    std::vector<Spot> lows;
    for (const auto& [height, at] : cells) {
      const auto falls = [&](const Spot& way) { return lower.contains(at + way); };
      if (lower.insert(at).second && std::ranges::none_of(kSides, falls)) lows.push_back(at);
    }
    return lows;
  }

  bool has_short_way_round(const Spot& far) {
    const auto is_foot = [&](const Spot& at) { return at == foot_; };
    return Patch(far, kShortLook, kSides, is_low_for(far), is_foot).has_ended_early();
  }

  // A little ground that walls shut in, where the scenario lets no water in or out.
  bool is_courtyard(const Spot& from) {
    const Index width =
        std::min<Index>(std::llround(kWidestCourtyard / problem_.cell_size), kSight);
    const Patch yard(from, width, kSides, [&](const Spot& at) { return map_.is_ground(at); });
    const auto is_near = [&](const Window& cells) { return !(cells & yard.bounds()).empty(); };
    const auto enters = [&](const Inflow& one) { return std::ranges::any_of(one.cells, is_near); };
    return yard.is_whole() && std::ranges::none_of(problem_.inflows, enters) &&
           !lowest_way_out(problem_, yard.bounds()).exists();
  }

  // The far shore of a bay leads along the NODATA, and not away from it.
  bool leads_away(const Spot& far) {
    const Spot ahead = far - foot_;
    const auto is_far_ahead = [&](const Spot& at) {
      const Spot way = at - far;
      const auto is_outside = [&](const Spot& side) { return std::isinf(map_[at + side]); };
      return way.dot(ahead) > 0 &&
             4 * way.dot(ahead) * way.dot(ahead) >= way.dot(way) * ahead.dot(ahead) &&
             (way.dot(way) >= kLeastValley * kLeastValley ||
              std::ranges::any_of(kSides, is_outside));
    };
    return Patch(far, kLeastValley, kSides, is_low_for(far), is_far_ahead).has_ended_early();
  }

  bool is_cut_off(const Spot& far) {
    if (!land_)
      land_.emplace(foot_, kSight, kSides, [&](const Spot& at) { return map_.is_ground(at); });
    return !land_->has(far);
  }

  // The highest ground on the straight way there, which a filled gap would open.
  double sill_towards(const Spot& far) {
    const Spot way = far - foot_;
    const Index steps = std::max(std::abs(way.row), std::abs(way.column));
    double sill = floor_;
    for (Index step = 1; step <= steps; ++step)
      sill = std::fmax(sill, map_[foot_ + Spot{way.row * step / steps, way.column * step / steps}]);
    return sill;
  }

  // The lowest at which a basin holds the least volume that counts. Only water counts that would
  // drain to its first cell if that were open at `free`, and only where it is deep enough.
  double level_that_counts(Basin& basin, double free) const {
    double level = HUGE_VAL;
    double drained = 0;
    for (std::size_t count = 1;; ++count) {
      const double left = std::max(free, basin[count - 1].level);
      if (left + kLeastRise >= level) return level;
      drained += left;
      level = std::max(left + kLeastRise, (least_ + drained) / static_cast<double>(count));
    }
  }

  // From which the ground beyond the gap has room for that volume, or lets it out.
  double level_that_takes_water(const Spot& far) {
    Basin basin(map_, far, kSight);
    const double level = level_that_counts(basin, map_[far]) - kLeastRise;
    std::size_t count = 0;
    Window bounds;
    while (basin[count].level + kTolerance < level) bounds = bounds | basin[count++].at.cell();
    const Finding out = count > 0 ? lowest_way_out(problem_, bounds) : Finding{};
    for (std::size_t at = 0; out.exists() && at < count; ++at) {
      if (basin[at].at == Spot{out.row, out.column}) return basin[at].level;
    }
    return level;
  }

  // There is none if the water runs away first, or gets round to `far`.
  std::optional<GapPond> pond_at(Basin& basin, double level, const std::optional<Spot>& far) const {
    GapPond pond{.floor = floor_, .level = level};
    for (Basin::Cell cell = basin[0]; cell.level < level; cell = basin[pond.cells.size()]) {
      if (cell.bed < floor_ - kDeepestPool || cell.at == far) return std::nullopt;
      pond.cells.push_back(cell.at);
      pond.volume += (level - cell.bed) * area_;
    }
    return pond;
  }

  const Problem& problem_;
  HeightMap& map_;
  Spot foot_;
  double floor_;
  double area_;                // of a cell
  double least_;               // volume, in metres on one cell
  std::optional<Patch> land_;  // all that is joined to the foot
};

}  // namespace

std::optional<Dam> dam_at(const Problem& problem, HeightMap& map, const GapWater& water,
                          const Spot& foot) {
  return DamSearch(problem, map, foot).find(water);
}

}  // namespace flood
