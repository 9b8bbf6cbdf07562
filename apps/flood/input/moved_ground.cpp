#include "input/moved_ground.hpp"

#include <future>

#include "core/breaches.hpp"
#include "core/flood_times.hpp"
#include "input/refuse.hpp"
#include "input/watercourse.hpp"

namespace flood {
namespace {

// How far the ground has risen in each cell, as far as the state tells.
std::vector<double> rises_in(const Window& window, const Field& before, const Field& now,
                             double datum) {
  constexpr double kTolerance = 0.005;  // m, well above a float's rounding of any height
  std::vector<double> rises(window.size());
  if (!before) return rises;
  std::ranges::transform(values_of(now, window), values_of(before, window), rises.begin(),
                         [&](float height, float old) {
                           const double rise = height + datum - old;
                           return std::abs(rise) < kTolerance ? 0 : rise;
                         });
  return rises;
}

std::vector<double> rises_in(const Window& window, const Grounds& grounds) {
  return grounds.old_breached
             ? rises_in(window, grounds.old_breached, grounds.breached, grounds.datum)
             : rises_in(window, grounds.old_terrain, grounds.terrain, grounds.datum);
}

}  // namespace

Field breached_at_start(const Problem& problem) {
  if (problem.breaches.empty()) return problem.bed;
  const auto copy = std::make_shared<const Problem>(problem);
  const auto read = [copy] { return std::make_shared<Switchboard>(*copy); };
  return
      [copy, breaches = Breaches(*copy), board = std::async(std::launch::deferred, read).share()](
          const Window& window, std::span<float> values) {
        copy->bed(window, values);
        const GroundView intact{.bed = {values.data(), window}};
        const float* const lowered =
            breaches.lowered(intact, board.get()->nodes(), copy->start_time, window).bed.data;
        if (lowered != values.data()) std::copy_n(lowered, values.size(), values.begin());
      };
}

Field depths_on(const Grounds& grounds, const Field& depth, Keep keep, const RasterFile& store) {
  if (keep == Keep::kDepths) return depth;
  return [=](const Window& window, std::span<float> depths) {
    depth(window, depths);
    const auto of_terrain = rises_in(window, grounds.old_terrain, grounds.terrain, grounds.datum);
    const auto rises = grounds.old_breached ? rises_in(window, grounds) : of_terrain;
    for (Index cell = 0; cell < std::ssize(depths); ++cell) {
      // Water sinks with a breach that deepens, as it does in a step.
      const bool deepens = rises[cell] < 0 && of_terrain[cell] == 0;
      if (depths[cell] == 0 || rises[cell] == 0 || deepens) continue;
      if (keep == Keep::kUnstated) {
        refuse(store.path,
               "{} under its water has {}, as in row {}, column {}. Say "
               "what is to stay there: write {}, or \"depths\".",
               of_terrain[cell] == 0 ? "a breach" : "the terrain's height",
               of_terrain[cell] == 0 ? "been mended" : "changed",
               window.top + cell / window.columns(), window.left + cell % window.columns(),
               store.stating(R"(keep = "levels")"));
      }
      // A film that rain has left has no level to keep, and would fill ground that is now lower.
      constexpr float kFilm = 0.01F;
      if (depths[cell] > kFilm)
        depths[cell] = static_cast<float>(std::max(depths[cell] - rises[cell], 0.0));
    }
  };
}

Field flows_on(const Grounds& grounds, const Field& flow, Edge side, const Field& depth,
               const Window& grid) {
  return [=](const Window& window, std::span<float> values) {
    flow(window, values);
    if (std::ranges::count(values, 0) == std::ssize(values)) return;
    const Index down = rows_toward(side);
    const Index across = columns_toward(side);
    const Window cells = (window | window.shifted(down, across)) & grid;
    const std::vector<double> rises = rises_in(cells, grounds);
    if (std::ranges::max(rises) <= 0) return;
    const std::vector<float> depths = values_of(depth, cells);
    const Plane<float> flows{values.data(), window};
    for_each_cell(cells, [&, at = std::size_t{0}](Index row, Index column) mutable {
      for (const Index back : {0, 1}) {
        if (rises[at] > 0 && depths[at] == 0 &&
            window.contains(row - back * down, column - back * across))
          *flows.at(row - back * down, column - back * across) = 0;
      }
      ++at;
    });
  };
}

Field peak_heights_on(const Grounds& grounds, const Field& peak_height, const Field& greatest_depth,
                      float arrival_depth) {
  return [=](const Window& window, std::span<float> heights) {
    (peak_height ? peak_height : greatest_depth)(window, heights);
    const auto rises = rises_in(window, grounds.old_terrain, grounds.terrain, grounds.datum);
    // A depth counts from the bottom of its breach.
    const auto sunk = peak_height ? std::vector<double>(window.size())
                      : grounds.old_breached
                          ? rises_in(window, grounds.old_breached, grounds.old_terrain, 0)
                          : rises_in(window, grounds.breached, grounds.terrain, 0);
    for (std::size_t cell = 0; cell < heights.size(); ++cell) {
      const bool was_flooded = peak_height ? heights[cell] != 0 : heights[cell] >= arrival_depth;
      const auto height = static_cast<float>(heights[cell] - sunk[cell] - rises[cell]);
      heights[cell] = !was_flooded ? 0 : height == 0 ? kLevelWithTerrain : height;
    }
  };
}

}  // namespace flood
