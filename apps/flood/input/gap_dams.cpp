#include "input/gap_dams.hpp"

#include <algorithm>
#include <cstdint>
#include <set>
#include <span>

#include "core/parallel.hpp"

namespace flood {
namespace {

constexpr double kLeastRise = 0.5;  // m. Less is a puddle behind a house
constexpr int kMostDoublings = 7;
constexpr double kDeepestPool = 2;  // m. Water that finds lower ground than that runs away

// A valley is at least so long on both sides of its dam.
constexpr double kLeastValley = 100;  // m
constexpr Index kLeastValleyCells = 12;
constexpr Index kMostValleyCells = 64;

// In cells. Most holes are buildings, and are done with after a short look.
constexpr Index kShortLook = 40;
constexpr Index kWidestHole = 256;
constexpr Index kSight = kWidestHole + 32;  // so a way round a round hole is in sight
constexpr Index kLongestRay = 1 << 14;

constexpr std::span<const Spot> kSides = std::span(kWays).first<4>();

// The cells that can be reached from one, up to some distance along the rows and columns.
class Patch {
 public:
  // It ends early at the first cell for which `is_enough` holds.
  Patch(const Spot& from, Index radius, std::span<const Spot> ways, const auto& admits,
        const auto& is_enough)
      : square_(from.cell().grown(radius)), marks_(square_.size()), cells_{from} {
    marks_[place(from)] = true;
    for (std::size_t next = 0; next < cells_.size(); ++next) {
      const Spot cell = cells_[next];
      bounds_ = bounds_ | cell.cell();
      has_ended_early_ = is_enough(cell);
      if (has_ended_early_) return;
      for (const Spot& way : ways) {
        const Spot to = cell + way;
        if (!square_.contains(to.row, to.column) || marks_[place(to)] || !admits(to)) continue;
        marks_[place(to)] = true;
        cells_.push_back(to);
      }
    }
  }

  Patch(const Spot& from, Index radius, std::span<const Spot> ways, const auto& admits)
      : Patch(from, radius, ways, admits, [](const Spot&) { return false; }) {}

  bool has(const Spot& at) const {
    return square_.contains(at.row, at.column) && marks_[place(at)];
  }
  const std::vector<Spot>& cells() const { return cells_; }
  const Window& bounds() const { return bounds_; }
  bool has_ended_early() const { return has_ended_early_; }
  bool is_whole() const { return (bounds_.grown(1) & square_) == bounds_.grown(1); }

 private:
  Index place(const Spot& at) const {
    return (at.row - square_.top) * square_.columns() + at.column - square_.left;
  }

  Window square_;
  std::vector<bool> marks_;
  std::vector<Spot> cells_;
  Window bounds_;
  bool has_ended_early_ = false;
};

bool is_beside_gap(HeightMap& map, const Spot& at) {
  return std::ranges::any_of(kWays, [&](const Spot& way) { return map.is_gap(at + way); });
}

class DamSearch {
 public:
  DamSearch(HeightMap& map, const Spot& foot, double cell_metres)
      : map_(map),
        foot_(foot),
        floor_(map[foot]),
        length_(std::clamp<Index>(std::llround(kLeastValley / cell_metres), kLeastValleyCells,
                                  kMostValleyCells)) {}

  std::optional<Dam> find(const std::function<bool(const HoleKind&)>& matters) {
    const auto is_lower = [&](const Spot& at) {
      return std::pair(map_[at], at) < std::pair(floor_, foot_);
    };
    const auto has_lower_shore = [&](const Spot& way) {
      return is_lower(foot_ + way) && is_beside_gap(map_, foot_ + way);
    };
    if (std::ranges::any_of(kSides, has_lower_shore)) return std::nullopt;
    const Patch shore = low_shore(foot_, is_lower);
    if (shore.has_ended_early()) return std::nullopt;
    const Patch near = hole(shore, kShortLook);
    const std::vector<Spot> ways =
        near.is_whole() ? ways_on(near.cells(), shore) : std::vector<Spot>();
    if (near.is_whole() && ways.empty()) return std::nullopt;
    if (!pond(ways, length_)) return std::nullopt;

    if (near.is_whole() && !matters(kind_of(near, kShortLook))) return std::nullopt;
    const Patch wide = hole(shore, kWidestHole);
    HoleKind kind = kind_of(wide, kWidestHole);
    const auto found = matters(kind) ? pond(ways, kSight) : std::nullopt;
    const auto beyond = found ? way_beyond(wide, shore, found->first) : std::nullopt;
    if (!found || !beyond) return std::nullopt;
    const std::vector<Spot>& cells = found->first.cells();
    kind.is_large = kind.is_large && std::ssize(cells) >= length_ * length_;
    const Window between =
        (shore.bounds() | low_shore(*beyond).bounds()).grown(length_) & map_.grid();
    return Dam{kind, *beyond, wide.is_whole() ? wide.bounds() : between, found->second, cells};
  }

 private:
  bool is_low(const Spot& at) { return map_[at] < floor_ + kLeastRise; }

  // The shallowest that is long enough, and its depth. None if the water runs away first.
  std::optional<std::pair<Patch, double>> pond(const std::vector<Spot>& ways, Index radius) {
    for (int doublings = 0; doublings <= kMostDoublings; ++doublings) {
      const double rise = std::ldexp(kLeastRise, doublings);
      const auto is_under = [&](const Spot& at) { return map_[at] < floor_ + rise; };
      std::size_t reached = 0;
      const auto runs_away = [&](const Spot& at) {
        return map_[at] < floor_ - kDeepestPool ||
               (std::ranges::count(ways, at) > 0 && ++reached == ways.size());
      };
      Patch water(foot_, radius, kSides, is_under, runs_away);
      if (water.has_ended_early()) break;
      if (std::max(water.bounds().rows(), water.bounds().columns()) >= length_)
        return std::pair(std::move(water), rise);
    }
    return std::nullopt;
  }

  HoleKind kind_of(const Patch& hole, Index radius) {
    Index own = 0;
    Window bounds;
    for (const Spot& at : hole.cells()) {
      if (!map_.is_gap(at)) continue;
      ++own;
      bounds = bounds | at.cell();
    }
    Index others = 0;
    for (const Window& band : tiles_of(foot_.cell().grown(radius) & map_.grid(),
                                       HeightMap::kTileRows, HeightMap::kTileColumns)) {
      if (8 * others >= own) break;
      for_each_cell(band, [&](Index row, Index column) {
        others += map_.is_gap({row, column}) && !hole.has({row, column}) ? 1 : 0;
      });
    }
    return {.is_alone = 8 * others < own,
            .is_enclosed = hole.is_whole() && (bounds.grown(1) & map_.grid()) == bounds.grown(1),
            .is_large = own >= length_ * length_};
  }

  Patch low_shore(const Spot& from, const auto& is_enough) {
    const auto admits = [&](const Spot& at) { return is_low(at) && is_beside_gap(map_, at); };
    return {from, kSight, kSides, admits, is_enough};
  }

  Patch low_shore(const Spot& from) {
    return low_shore(from, [](const Spot&) { return false; });
  }

  // With that shore, whose lowest cell may lie beside another gap than the one that dams.
  Patch hole(const Patch& shore, Index radius) {
    return {foot_, radius, kWays, [&](const Spot& at) { return map_.is_gap(at) || shore.has(at); }};
  }

  // The far shore of a bay leads along the NODATA, and not away from it.
  bool leads_on(const Spot& from) {
    const Spot ahead = from - foot_;
    const auto is_far_ahead = [&](const Spot& at) {
      const Spot way = at - from;
      const auto is_outside = [&](const Spot& side) { return std::isinf(map_[at + side]); };
      return way.dot(ahead) > 0 &&
             4 * way.dot(ahead) * way.dot(ahead) >= way.dot(way) * ahead.dot(ahead) &&
             (way.dot(way) >= length_ * length_ || std::ranges::any_of(kSides, is_outside));
    };
    const auto admits = [&](const Spot& at) { return is_low(at); };
    return Patch(from, length_, kSides, admits, is_far_ahead).has_ended_early();
  }

  // Where valleys go on from those gaps, apart from `known`. The nearest comes first.
  std::vector<Spot> ways_on(std::span<const Spot> gaps, const Patch& known,
                            std::size_t most = SIZE_MAX) {
    std::vector<std::pair<Index, Spot>> lows;
    for (const Spot& gap : gaps) {
      for (const Spot& way : kSides) {
        if (const Spot at = gap + way; is_low(at) && !known.has(at) && map_.is_gap(gap))
          lows.emplace_back((at - foot_).dot(at - foot_), at);
      }
    }
    std::vector<Spot> found;
    std::ranges::sort(lows);
    std::set<Spot> tried;
    for (const auto& [distance, low] : lows) {
      if (tried.contains(low)) continue;
      if (leads_on(low)) found.push_back(low);
      if (found.size() == most) break;
      const Patch shore = low_shore(low);
      tried.insert(shore.cells().begin(), shore.cells().end());
    }
    return found;
  }

  std::optional<Spot> way_beyond(const Patch& wide, const Patch& shore, const Patch& pond) {
    std::vector<Spot> gaps = wide.cells();
    // On a plain, a way round a wider hole would be out of sight.
    for (const Spot& way : shore.is_whole() ? kSides : kSides.first(0)) {
      Index steps = 0;
      while (steps < kLongestRay && map_.is_gap(foot_ + way * (steps + 1))) ++steps;
      if (steps > kWidestHole) gaps.push_back(foot_ + way * steps);
    }
    const std::vector<Spot> beyond = ways_on(gaps, pond, 1);
    return beyond.empty() ? std::nullopt : std::optional(beyond[0]);
  }

  HeightMap& map_;
  Spot foot_;
  double floor_;
  Index length_;
};

}  // namespace

std::optional<Dam> dam_at(HeightMap& map, const Spot& foot, double cell_metres,
                          const std::function<bool(const HoleKind&)>& matters) {
  return DamSearch(map, foot, cell_metres).find(matters);
}

}  // namespace flood
