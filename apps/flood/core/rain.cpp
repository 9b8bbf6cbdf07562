#include "core/rain.hpp"

#include <algorithm>
#include <array>
#include <limits>

#include "core/cell_loops.hpp"
#include "core/grains.hpp"

namespace flood {
namespace {

constexpr double kForever = std::numeric_limits<double>::infinity();

// Rounded, so that a step gets a whole grain whenever another is due.
std::int64_t grains_until(const Accrual& fall, double time) {
  // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is never negative, and std::round is a call.
  return static_cast<std::int64_t>(fall.until(time) / scheme::kGrain + 0.5);
}

// `panel` lies in the patchwork, and is at most kernel::kRainColumns wide. One line holds what a
// row gets, and each strip's part of it is set anew only where a band begins.
Volume fall_on_panel(const Shower& shower, const GroundView& ground, const Plane<float>& depth,
                     const Window& panel) {
  struct Strip {
    Index left;
    Index right;
    const Patchwork::Band* band;
    bool is_wet;
  };
  std::array<std::int32_t, kernel::kRainColumns + 2 * kLineCells> padded_line{};
  const Plane<std::int32_t> line{&padded_line[kLineCells], {0, panel.left, 1, panel.right}};
  auto padded_totals = padded_line;
  const Plane<std::int32_t> totals{&padded_totals[kLineCells], line.window};
  const auto enter_band = [&](Strip& strip) {
    std::fill(line.at(0, strip.left), line.at(0, strip.right), 0);
    std::fill(totals.at(0, strip.left), totals.at(0, strip.right), 0);
    strip.is_wet = false;
    for (const auto& [left, right, patch] : strip.band->runs) {
      if (right <= strip.left || left >= strip.right) continue;
      const Accrual& fall = shower.spell->falls[patch];
      const auto grains =
          Grains::between(grains_until(fall, shower.from), grains_until(fall, shower.until));
      strip.is_wet |= grains.more != 0;
      for (Index column = std::max(left, strip.left); column < std::min(right, strip.right);
           ++column) {
        *line.at(0, column) += grains.more;
        *totals.at(0, column) =
            static_cast<std::int32_t>(std::int64_t{*totals.at(0, column)} + grains.before);
      }
    }
  };

  std::array<Strip, kernel::kRainColumns / kStripColumns + 1> all_strips;
  std::size_t count = 0;
  for (Index left = panel.left; left < panel.right; left = all_strips[count++].right) {
    const Index right = std::min((left / kStripColumns + 1) * kStripColumns, panel.right);
    all_strips[count] = {left, right, shower.spell->patchwork->band_at(panel.top, left)};
    enter_band(all_strips[count]);
  }
  const std::span strips(all_strips.data(), count);

  std::int64_t grains = 0;
  for (Window rows = panel; rows.top < panel.bottom; rows.top = rows.bottom) {
    rows.bottom = panel.bottom;
    for (Strip& strip : strips) {
      if (strip.band->bottom == rows.top) {
        ++strip.band;
        enter_band(strip);
      }
      rows.bottom = std::min(rows.bottom, strip.band->bottom);
    }
    if (std::ranges::none_of(strips, &Strip::is_wet)) continue;
    grains += kernel::add_rain(totals.data, line.data, ground.bed, depth, rows);
  }
  return volume_of(static_cast<float>(scheme::kGrain)) * grains;
}

// Narrows the spell around `time` to the interval between two of `times`.
void narrow(Spell& spell, const std::vector<double>& times, double time) {
  const auto next = std::ranges::upper_bound(times, time);
  if (next != times.begin()) spell.from = std::max(spell.from, next[-1]);
  if (next != times.end()) spell.until = std::min(spell.until, *next);
}

}  // namespace

Volume Shower::fall(const GroundView& ground, const Plane<float>& depth, const Window& box) const {
  if (spell->map) {
    return volume_of(static_cast<float>(scheme::kGrain)) *
           spell->map->fall(from - spell->from, until - spell->from, ground.bed, depth, box);
  }
  const Window cells = box & spell->patchwork->cells();
  Volume total = 0;
  for (Index left = cells.left; left < cells.right; left += kernel::kRainColumns) {
    const Index right = std::min(left + kernel::kRainColumns, cells.right);
    total += fall_on_panel(*this, ground, depth, {cells.top, left, cells.bottom, right});
  }
  return total;
}

Rainfall::Rainfall(const Problem& problem)
    : problem_(problem), spells_(1 + problem.rain_grids.size()) {
  std::vector<Window> boxes;
  for (const Rain& rain : problem.rains) {
    boxes.push_back(rain.cells);
    totals_.emplace_back(rain.rate);
  }
  boxes_ = std::make_shared<Patchwork>(boxes);
}

std::vector<Shower> Rainfall::showers(const Tick& tick, const Window& cells) {
  std::vector<Shower> showers;
  for (std::size_t source = 0; source < spells_.size(); ++source) {
    std::shared_ptr<const Spell>& spell = spells_[source];
    for (double time = tick.start; time < tick.end(); time = spell->until) {
      if (!spell || time < spell->from || time >= spell->until ||
          (spell->map && !spell->map->covers(cells))) {
        spell = std::make_shared<Spell>(source == 0 ? spell_of_boxes(time)
                                                    : spell_of_grid(source - 1, time, cells));
      }
      if (!spell->wet.empty()) showers.push_back({spell, time, std::min(spell->until, tick.end())});
    }
  }
  return showers;
}

Spell Rainfall::spell_of_boxes(double time) const {
  Spell spell{-kForever, kForever, boxes_};
  for (std::size_t box = 0; box < totals_.size(); ++box) {
    narrow(spell, problem_.rains[box].rate.times, time);
    spell.falls.push_back(totals_[box].accrual_at(time));
    if (spell.falls.back().rate > 0) spell.wet.push_back(problem_.rains[box].cells);
  }
  return spell;
}

// Each period is rounded to grains by itself, so that nobody has to read the ones before it.
Spell Rainfall::spell_of_grid(std::size_t grid, double time, const Window& cells) const {
  const RainGrid& rain = problem_.rain_grids[grid];
  Spell spell{-kForever, kForever};
  narrow(spell, rain.times, time);
  if (spell.from == -kForever || spell.until == kForever) return spell;
  const auto period = std::ranges::upper_bound(rain.times, time) - rain.times.begin() - 1;
  const Spell* const last = spells_[1 + grid].get();
  const bool has_moved = last && last->map && last->from == spell.from;
  spell.wet = spell.map.emplace(rain, period, cells, has_moved ? &*last->map : nullptr).wet();
  return spell;
}

void check_rain_grids(const Problem& problem, const Window& cells) {
  for (const RainGrid& rain : problem.rain_grids) check_rain_grid(rain, cells);
}

}  // namespace flood
