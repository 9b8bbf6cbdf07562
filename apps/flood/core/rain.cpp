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

// As Shower::set_line, into a line of zeros.
RainBand set_line_of_boxes(const Shower& shower, const Window& cells, const RainLine& line) {
  const Patchwork& patchwork = *shower.spell->patchwork;
  const Window wet = cells & patchwork.cells();
  if (wet.empty() || wet.top > cells.top) return {wet.empty() ? cells.bottom : wet.top};
  const Patchwork::Band& band = *patchwork.band_at(wet.top, wet.left);
  bool is_wet = false;
  for (const auto& [left, right, patch] : band.runs) {
    if (right <= cells.left || left >= cells.right) continue;
    const Accrual& fall = shower.spell->falls[patch];
    const auto grains =
        Grains::between(grains_until(fall, shower.from), grains_until(fall, shower.until));
    is_wet |= grains.more != 0;
    const Index end = std::min(right, cells.right) - cells.left;
    for (Index at = std::max(left, cells.left) - cells.left; at < end; ++at) {
      line.more[at] += grains.more;
      line.before[at] = static_cast<std::int32_t>(std::int64_t{line.before[at]} + grains.before);
    }
  }
  return {band.bottom, is_wet};
}

// Narrows the spell around `time` to the interval between two of `times`.
void narrow(Spell& spell, const std::vector<double>& times, double time) {
  const auto next = std::ranges::upper_bound(times, time);
  if (next != times.begin()) spell.from = std::max(spell.from, next[-1]);
  if (next != times.end()) spell.until = std::min(spell.until, *next);
}

}  // namespace

RainBand Shower::set_line(const Window& cells, const RainLine& line) const {
  std::fill_n(line.before, cells.columns(), 0);
  std::fill_n(line.more, cells.columns(), 0);
  return spell->map ? spell->map->set_line(from - spell->from, until - spell->from, cells, line)
                    : set_line_of_boxes(*this, cells, line);
}

Volume Shower::fall(const GroundView& ground, const Plane<float>& depth, const Window& box) const {
  std::int64_t grains = 0;
  for (Index left = box.left; left < box.right; left += RainLines::kMostColumns) {
    const Window panel = box & Window{box.top, left, box.bottom, left + RainLines::kMostColumns};
    RainLines lines(*this, panel);
    grains += kernel::add_rain(lines, ground.bed, depth, panel);
  }
  return volume_of(static_cast<float>(scheme::kGrain)) * grains;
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
