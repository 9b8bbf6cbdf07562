#include "core/forcing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <set>
#include <utility>

#include "core/cell_loops.hpp"
#include "core/grains.hpp"

namespace flood {
namespace {

// That an inflow may add in a step: 1,000 km. A Volume can count eight times as much in one cell.
constexpr double kMostGrains = 1e6 / scheme::kGrain;

// In whole grains, so that a step gets one whenever another is due.
GrainsOf<std::int64_t> grains_of(const RunningTotal& volume, double area, const Tick& tick) {
  constexpr double kWrap = 0x1p60;
  const double before = std::round(volume.until(tick.start) / area / scheme::kGrain);
  const double more = std::round(volume.until(tick.end()) / area / scheme::kGrain) - before;
  return {static_cast<std::int64_t>(std::fmod(before, kWrap)),
          static_cast<std::int64_t>(std::min(more, kWrap))};
}

// Only a step may refuse it, since a dose is made before it is certain.
[[noreturn]] void refuse_inflow(const RunningTotal& volume, double area, const Tick& tick) {
  throw InputError(fmt::format(
      "an inflow of {:.3g} m3/s cannot enter through {:.3g} m2. Give it a larger radius or box.",
      (volume.until(tick.end()) - volume.until(tick.start)) / tick.length, area));
}

// Adds to all cells but walls, and returns how much.
Volume add_depth(const GrainsOf<std::int64_t>& grains, const GroundView& ground,
                 const Forced& forced, const Window& cells, const Window& grid) {
  constexpr auto kGrain = static_cast<float>(scheme::kGrain);
  std::int64_t total = 0;
  for_each_cell(cells, [&](Index row, Index column) {
    if (ground.is_wall(row, column)) return;
    float& value = *forced.depth.at(row, column);
    const std::int64_t due = scheme::due_at(value, grains.before, grains.more);
    value += static_cast<float>(due) * kGrain;
    const bool is_on_edge = !grid.grown(-1).contains(row, column);
    *forced.arrived.at(row, column) += static_cast<float>(due) * (is_on_edge ? -kGrain : kGrain);
    total += due;
  });
  return volume_of(kGrain) * total;
}

// Returns the gain.
Volume replace(float& depth, float value) {
  return volume_of(value) - volume_of(std::exchange(depth, value));
}

constexpr std::array<char, kLineCells * sizeof(CoastPlace)> kUnmaskedLine{};

// Calls `action(place, row, column)` for the cells of the box that are under a mask.
void for_each_masked(const GroundView& ground, const Window& box, const auto& action) {
  if (!ground.masks.data) return;
  for (Index row = box.top; row < box.bottom; ++row) {
    if (!ground.has_mask_in(box.rows_between(row, row + 1))) continue;
    const CoastPlace* const places = ground.masks.at(row, box.left);
    for (Index from = 0; from < box.columns(); from += kLineCells) {
      const Index end = std::min(from + kLineCells, box.columns());
      if (end - from == kLineCells &&
          std::memcmp(places + from, kUnmaskedLine.data(), sizeof kUnmaskedLine) == 0)
        continue;
      for (Index at = from; at < end; ++at) {
        if (places[at]) action(places[at], row, box.left + at);
      }
    }
  }
}

std::vector<LevelEdge> level_edges(const Problem& problem, bool are_open) {
  std::vector<LevelEdge> edges;
  std::size_t first_point = 0;
  for (const Level& level : problem.levels) {
    if (level.edge && level.is_open == are_open)
      edges.emplace_back(level, first_point, problem.grid());
    first_point += level.points.size();
  }
  return edges;
}

}  // namespace

Forcing::Forcing(const Problem& problem)
    : problem_(problem),
      rainfall_(problem),
      outflows_(problem),
      air_(problem.air),
      held_edges_(level_edges(problem, false)),
      open_edges_(problem, level_edges(problem, true)) {
  for (const Inflow& inflow : problem.inflows) {
    supplies_.push_back(
        {RunningTotal(inflow.discharge), std::nullopt,
         std::accumulate(inflow.cells.begin(), inflow.cells.end(), Window(), std::bit_or())});
  }
  for (const Level& level : problem.levels) {
    follows_pressure_.insert(follows_pressure_.end(), level.points.size(),
                             level.reference_pressure ? 1 : 0);
  }
  if (std::ranges::count(follows_pressure_, 1) == 0) follows_pressure_.clear();
}

Forcing::Dose Forcing::dose(const Tick& tick, const Window& cells) {
  Dose dose{.tick = tick,
            .step = {tick.length, problem_.cell_size, problem_.dry_depth, tick.deep,
                     problem_.time_step ? 0 : scheme::beat_of(tick.number),
                     !problem_.time_step && problem_.lets_slack_water_glide},
            .showers = rainfall_.showers(tick, cells),
            .drains = outflows_.drains_in(cells),
            .weather = air_.weather(tick, cells)};
  dose.inflows.resize(supplies_.size());
  for (std::size_t inflow = 0; inflow < supplies_.size(); ++inflow) {
    Supply& supply = supplies_[inflow];
    if ((supply.bounds & cells).empty()) continue;
    if (!supply.area) supply.area = area_of(problem_.inflows[inflow], problem_);
    dose.inflows[inflow] = grains_of(supply.volume, *supply.area, tick);
  }
  for (const Level& level : problem_.levels) {
    for (const LevelPoint& point : level.points) {
      dose.levels.push_back(static_cast<float>(point.level.at(tick.end())));
      if (level.reference_pressure) dose.levels.back() += head_of(*level.reference_pressure);
    }
  }
  dose.rivers = open_edges_.rivers(tick.end(), dose.levels, cells);
  return dose;
}

bool Forcing::feeds(const Dose& dose, const Window& cells) const {
  for (std::size_t inflow = 0; inflow < supplies_.size(); ++inflow) {
    if (dose.inflows[inflow].more > 0 && !(supplies_[inflow].bounds & cells).empty()) return true;
  }
  return false;
}

Volumes Forcing::apply(const Dose& dose, const GroundView& ground, const Nodes& nodes,
                       const WaterView& old, const Forced& forced, const Window& box,
                       const Window& stepped) const {
  const Plane<float>& depth = forced.depth;
  Volumes moved;
  if (box.empty()) return moved;
  for (std::size_t inflow = 0; inflow < supplies_.size(); ++inflow) {
    const auto& amount = dose.inflows[inflow];
    if (amount.more <= 0 || (supplies_[inflow].bounds & box).empty()) continue;
    if (static_cast<double>(amount.more) > kMostGrains)
      refuse_inflow(supplies_[inflow].volume, *supplies_[inflow].area, dose.tick);
    for (const Window& cells : problem_.inflows[inflow].cells) {
      moved.inflow += add_depth(amount, ground, forced, cells & box, problem_.grid());
    }
  }
  for (const Shower& shower : dose.showers) moved.rain += shower.fall(ground, depth, box);
  if (problem_.has_infiltration()) {
    moved.infiltration = kernel::soak_away(ground, depth, box, dose.tick.start, dose.tick.end());
  }
  moved.outflow = dose.drains->drain(dose.step, ground, old, depth, box);
  if (!open_edges_.edges().empty()) {
    const auto outside = [&](CoastPlace place, Index row, Index column) {
      return depth_at_level(dose, ground, place, row, column);
    };
    moved.level = open_edges_.radiate({dose.tick, dose.step, std::ref(outside), dose.rivers}, nodes,
                                      old, depth, box, stepped);
  }
  moved.level += hold_levels(dose, ground, depth, box);
  return moved;
}

bool Forcing::is_held(const GroundView& ground, Index row, Index column) const {
  const auto has_cell = [&](const LevelEdge& edge) { return edge.cells.contains(row, column); };
  return (ground.masks.data && *ground.masks.at(row, column)) ||
         std::ranges::any_of(held_edges_, has_cell);
}

void Forcing::for_each_held(const GroundView& ground, const Window& box,
                            const std::function<void(Index row, Index column)>& action) const {
  for_each_masked(ground, box, [&](CoastPlace, Index row, Index column) { action(row, column); });
  for (const LevelEdge& edge : held_edges_) for_each_cell(edge.cells & box, std::ref(action));
}

void Forcing::still_held_faces(const GroundView& ground, const Water& next,
                               const Window& box) const {
  const auto still = [&](Index row, Index column) {
    if (is_held(ground, row, column + 1))
      *next.east.at(row, column) = *next.east_velocity.at(row, column) = 0;
    if (is_held(ground, row + 1, column))
      *next.south.at(row, column) = *next.south_velocity.at(row, column) = 0;
  };
  for_each_held(ground, box, std::ref(still));
}

// A wall is above all levels.
inline float Forcing::depth_at_level(const Dose& dose, const GroundView& ground, CoastPlace place,
                                     Index row, Index column) const {
  float level = place.level(dose.levels);
  if (!follows_pressure_.empty() && place.level(follows_pressure_) > 0)
    level -= dose.weather->head_at_cell(row, column);
  return std::max(0.0F, level - *ground.bed.at(row, column));
}

// Where levels overlap, the last one holds.
Volume Forcing::hold_levels(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                            const Window& box) const {
  Volume gain = 0;
  const auto hold = [&](CoastPlace place, Index row, Index column) {
    gain += replace(*depth.at(row, column), depth_at_level(dose, ground, place, row, column));
  };
  for_each_masked(ground, box, hold);
  for (const LevelEdge& edge : held_edges_) {
    for_each_cell(edge.cells & box, [&](Index row, Index column) {
      const CoastPlace place = edge.place_of(row, column);
      if (!ground.masks.data || *ground.masks.at(row, column) < place) hold(place, row, column);
    });
  }
  return gain;
}

// All but the rain.
void Forcing::for_each_source(std::span<const Dose> doses, const auto& action) const {
  for (std::size_t inflow = 0; inflow < supplies_.size(); ++inflow) {
    const auto adds = [&](const Dose& dose) { return dose.inflows[inflow].more > 0; };
    if (std::ranges::any_of(doses, adds)) action(supplies_[inflow].bounds);
  }
  for (const LevelEdge& edge : held_edges_) action(edge.cells);
  for (const LevelEdge& edge : open_edges_.edges()) action(edge.cells);
}

bool Forcing::only_rains(const Dose& dose, const Window& cells) const {
  bool has_source = false;
  for_each_source({&dose, 1}, [&](const Window& at) { has_source |= !(at & cells).empty(); });
  return !has_source && dose.showers.size() <= 1 && !problem_.has_infiltration() && !dose.weather &&
         !dose.drains->lie_in(cells);
}

Window Forcing::stirred_in(const Dose& dose, const Window& cells) const {
  Window part;
  const auto add = [&](const Window& window) { part = part | (window & cells); };
  for_each_source({&dose, 1}, add);
  for (const Shower& shower : dose.showers) {
    constexpr std::size_t kMostWindows = 32;  // that are worth looking through
    if (shower.spell->wet.size() > kMostWindows) return cells;
    std::ranges::for_each(shower.spell->wet, add);
  }
  return part;
}

std::vector<Window> Forcing::stirred(std::span<const Dose> doses) const {
  std::vector<Window> windows;
  for_each_source(doses, [&](const Window& window) { windows.push_back(window); });
  std::set<const Spell*> seen;
  for (const Dose& dose : doses) {
    for (const Shower& shower : dose.showers) {
      if (!seen.insert(shower.spell.get()).second) continue;
      windows.insert(windows.end(), shower.spell->wet.begin(), shower.spell->wet.end());
    }
  }
  return windows;
}

}  // namespace flood
