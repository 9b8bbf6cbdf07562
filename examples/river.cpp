// Rain runs off a chain of basins, and a river takes it from each to the next, and on to the sea.
// Pods take 500 steps by themselves between two meetings of the whole job.
// Usage: example-river [BASINS [SIDE [EPOCHS]]]
//
// In a pod's loop, the halo cells of other pods stand still, so a flow across that border would
// gain or lose water. Each pod therefore holds whole basins, and only the river leaves a basin.
// What one side takes out of it, the other has added, so every drop is kept on any shape.
#include <fmt/core.h>

#include <polder/polder.hpp>
#include <utility>

namespace {

using polder::Index;
using Water = std::int64_t;  // micrometres on one cell. Integers add alike in any order

constexpr Index kStepsInAnEpoch = 500;
constexpr Water kRain = 10;  // in a step

// Basins are squares, one below the other. Each is a valley that falls from west to east.
struct Catchment {
  Index basins;
  Index side;

  polder::Box<2> basin(Index number) const {
    return {{number * side, 0}, {(number + 1) * side, side}};
  }
  polder::Point<2> inlet(Index number) const { return {number * side + side / 2, 0}; }
  polder::Point<2> outlet(Index number) const { return {number * side + side / 2, side - 1}; }
  Water ground(Index y, Index x) const {
    return 2000 * (side - x) + 4000 * std::abs(y % side - side / 2);
  }

  // Pods share the basins, and a pod's workers share its rows.
  polder::Layout<2> layout(Index pods, Index workers) const {
    polder::Layout<2> layout{{{0, 0}, {basins * side, side}}};
    for (Index rank = 1; rank < pods * workers; ++rank) {
      const Index first = basins * (rank / workers) / pods * side;
      const Index last = basins * (rank / workers + 1) / pods * side;
      layout.cuts[0].push_back(first + (last - first) * (rank % workers) / workers);
    }
    return layout;
  }

  // Both cells of a face work out the same flow from the same old values.
  Water after_a_step(const auto& water, Index y, Index x) const {
    Water left = water(y, x) + kRain;
    for (const auto& [to_y, to_x] : {std::pair{y - 1, x}, {y + 1, x}, {y, x - 1}, {y, x + 1}}) {
      if (!basin(y / side).contains({to_y, to_x})) continue;
      const Water fall = ground(y, x) + water(y, x) - ground(to_y, to_x) - water(to_y, to_x);
      left -= std::clamp(fall, -water(to_y, to_x), water(y, x)) / 5;
    }
    return left;
  }
};

}  // namespace

int main(int argc, char** argv) {
  const Catchment land{argc > 1 ? std::stoll(argv[1]) : 8, argc > 2 ? std::stoll(argv[2]) : 32};
  const Index epochs = argc > 3 ? std::stoll(argv[3]) : 10;

  polder::Job job;
  const auto water = job.array<Water>("water", land.layout(job.pod().count(), job.pod().size()),
                                      {polder::halo(1)});
  // What is on its way to each basin. The last cell is the sea.
  const auto river = job.array<Water>("river", {land.basins + 1});
  const auto held = job.state<Water>("held");
  const polder::Box<2> tile = job.tile(water);

  for (auto& epoch : job.supersteps(epochs)) {
    // Every pod's adds have landed, so this is the one moment to read the river.
    for (Index basin = 0; basin < land.basins; ++basin) {
      if (!tile.contains(land.inlet(basin))) continue;
      const Water arrived = epoch.get(river, basin);
      epoch.add(river, basin, -arrived);
      epoch.add(water, land.inlet(basin), arrived);
    }
    if (job.rank() == 0) epoch.print(fmt::format("in the sea {}", epoch.get(river, land.basins)));

    for (auto& step : epoch.pod().supersteps(kStepsInAnEpoch)) {
      const auto now = step.read(water);
      const auto next = step.overwrite(water);
      for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
        for (Index x = 0; x < land.side; ++x) next(y, x) = land.after_a_step(now, y, x);
        const polder::Point<2> outlet = land.outlet(y / land.side);
        if (y == outlet[0]) step.add(river, y / land.side + 1, std::exchange(next[outlet], 0));
      }
    }
  }

  for (auto& step : job.once()) {
    step.sum(held, step.get_box(water, tile));
    step.sum(held, step.get_box(river, job.tile(river)));
  }
  const Water fallen = kRain * job.bounds(water).size() * kStepsInAnEpoch * epochs;
  if (job.rank() == 0) job.print(fmt::format("fallen {}, lost {}", fallen, fallen - job.get(held)));
}
