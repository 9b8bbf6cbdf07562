#pragma once

#include "core/mix.hpp"
#include "core/problem.hpp"
#include "core/stairs.hpp"
#include "core/synthetic.hpp"

namespace flood {

inline Field field_of(std::function<double(Index row, Index column)> value) {
  return [value](const Window& window, std::span<float> values) {
    auto next = values.begin();
    for (Index row = window.top; row < window.bottom; ++row) {
      for (Index column = window.left; column < window.right; ++column) {
        *next++ = static_cast<float>(value(row, column));
      }
    }
  };
}

// The basin, with every feature that it lacks: walls, a field of roughness, a level on a mask, and
// an outflow on each remaining edge.
inline Problem crowded_basin(Index cells, Index steps) {
  Problem problem = synthetic_problem("basin", cells, steps, 7);
  problem.bed = [ground = problem.bed](const Window& window, std::span<float> values) {
    ground(window, values);
    const Plane<float> bed{values.data(), window};
    for (Index row = window.top; row < window.bottom; ++row) {
      for (Index column = window.left; column < window.right; ++column) {
        if (row % 23 > 19 && column % 17 > 12) *bed.at(row, column) = kWall;
      }
    }
  };
  problem.manning_field =
      field_of([](Index row, Index column) { return (row / 5 + column / 7) % 2 ? 0.02 : 0.05; });
  const Field springs = field_of([cells](Index row, Index column) {
    return (row == 3 || row == cells - 4) && column == cells / 2;
  });
  problem.levels.push_back({.mask = springs, .points = {{Series{{0, 20}, {10, 17}}}}});
  problem.outflows = {Edge::kNorth, Edge::kSouth, Edge::kWest};
  return problem;
}

// With showers on a grid of its own that lies askew, boxes that overlap, and tides at several
// points.
inline Problem with_weather(Problem problem) {
  problem.rain_grids = {{.cells = {1, 2, problem.rows, problem.columns},
                         .pixel_over =
                             [](Index row, Index column) {
                               return Pixel{(9 * row + column) / 200, (9 * column - row) / 150};
                             },
                         .times = {1, 3.1, 3.2, 20, 31},
                         .rates =
                             [](std::size_t period, std::span<const PixelRun> runs) {
                               std::vector<double> rates;
                               for (const PixelRun& run : runs) {
                                 for (Index at = 0; at < run.count; ++at) {
                                   const auto [row, column] = run[at];
                                   const std::uint64_t draw =
                                       mix(mix(mix(period) + row) + column) % 12;
                                   rates.push_back(draw < 3 ? 3e-4 * static_cast<double>(draw) : 0);
                                 }
                               }
                               return rates;
                             }}};
  for (Index box = 0; box < 5; ++box) {
    const Window cells{7 * box, 31 * box, 7 * box + 9, 31 * box + 50};
    problem.rains.push_back(
        {cells & problem.grid(), {{0, 2.1 * box + 1}, {0, 1e-3}, Series::Between::kHeld}});
  }
  for (Level& level : problem.levels) {
    level.points.push_back({Series::constant(level.points[0].level.values[0] + 0.3), 70, 90});
  }
  return problem;
}

// With infiltration, a hazard, and a line from north to south.
inline Problem with_warnings(Problem problem) {
  problem.infiltration_field =
      field_of([](Index row, Index column) { return 1e-5 * ((row / 3 + column / 11) % 5); });
  problem.hazard = Hazard::kRating;
  Line line{.bounds = problem.grid()};
  for (Index row = 0; row < problem.rows; ++row) line.faces.push_back({row, 5});
  problem.lines = {line};
  return problem;
}

// Heaps of water that run out over dry ground, in rain, on a grid of any proportions.
inline Problem puddles(Index rows, Index columns, Index steps) {
  Problem problem = synthetic_problem("wet", rows, steps, 7);
  problem.columns = columns;
  problem.initial_depth = field_of([](Index row, Index column) {
    return (row + column / 9) % 31 < 4 && (column + 5 * row) % 131 < 9 ? 4 : 0;
  });
  problem.rains = {{{rows / 2, 0, rows / 2 + 3, columns}, {{0}, {1e-3}}}};
  problem.outflows = {Edge::kNorth, Edge::kSouth, Edge::kWest, Edge::kEast};
  return problem;
}

// A tide on a beach. The sea is 5 m deep, but where `hollow` gives a depth that is not 0.
inline Problem bay(const std::function<double(Index row, Index column)>& hollow) {
  return {.rows = 50,
          .columns = 75,
          .cell_size = 20,
          .bed = field_of([=](Index row, Index column) {
            const double depth = hollow(row, column);
            return depth != 0 ? -depth : std::max(-5.0, 0.25 * (column - 65));
          }),
          .initial_level = 0,
          .duration = 1000,
          .levels = {{.edge = Edge::kWest, .points = {{Series{{0, 700, 1400}, {0, 1, -1}}}}}}};
}

// With a short trench at the open edge, and random depths and rocks further in.
inline Problem bay_with_deeps() {
  return bay([](Index row, Index column) -> double {
    if (row == 9 && column < 12) return 500;
    if (std::abs(row - 30) > 4 || std::abs(column - 28) > 5) return 0;
    const std::uint64_t draw = mix(100 * row + column);
    return draw % 7 == 0 ? -kWall : static_cast<double>(draw % 500);
  });
}

// With a storm that passes, Coriolis, and its first level's edge open.
inline Problem with_surge(Problem problem) {
  const auto grids = [](double mean, double swing) {
    const auto read = [=](std::size_t time, const Window& nodes, Index) {
      std::vector<float> values;
      for_each_cell(nodes, [&](Index row, Index column) {
        values.push_back(mean + swing * (mix(mix(mix(time) + row) + column) % 100) / 100);
      });
      return values;
    };
    return AirValue{.grids = AirGrids{{0, 9, 50, 1e5}, 17, read}};
  };
  problem.air = {Wind{{grids(20, 15), grids(200, 250)}}, grids(990, 2), true, [](Index row, Index) {
                   return GlobePlace{0.8F - 1e-3F * row, 0.28F, 0.96F};
                 }};
  problem.levels[0].is_open = true;
  if (!problem.inflows.empty())
    problem.inflows_to_open_edges = [] { return std::vector<std::size_t>{0}; };
  problem.levels[0].reference_pressure = 1000;
  return problem;
}

// For a bay. Each kind lies in deep water too, and some share their cells.
inline Problem with_structures(Problem problem) {
  for (const auto& [from, to, crest] : {std::tuple(GridPoint{0, 8}, GridPoint{50, 40}, -0.3F),
                                        {{0, 60}, {50, 55}, 0.4F},
                                        {{29, 20}, {33, 40}, -200}}) {
    Levee& levee = problem.levees.emplace_back();
    walk_stair(from, to, [&, crest = crest](const CellFace& face, double) {
      levee.crests.push_back({face, crest, 0.8F});
    });
  }
  const Culvert culvert{.width = 3, .height = 2, .length = 50};
  problem.pipes = {
      {.strands = {{{9, 3}, {9, 22}}}, .kind = culvert},
      {.strands = {{{21, 59}, {20, 56}}}, .kind = culvert},
      {.strands = {{{21, 59}, {45, 2}}}, .kind = Pump{Series::constant(40)}},
      {.strands = {{{3, 2}, {30, 29}}}, .kind = Pump{Series::constant(90), {{0.02F, -0.01F}}}}};
  problem.breaches = {{.cells = {10, 56, 14, 70}, .start = 4, .duration = 30, .bottom = -3},
                      {.cells = {0, 3, 7, 14}, .level = 0.03F, .duration = 40, .bottom = -5.5F}};
  return problem;
}

// A weak tide comes over shoals, and past rocks, to a beach with a river and rain.
inline Problem quiet_sea(std::uint64_t seed) {
  const auto draw = [seed](std::uint64_t number) {
    return static_cast<double>(mix(mix(seed) + number) % 1000) / 1000;
  };
  const auto bed = [=](Index row, Index column) {
    const double shoal = 0.4 * draw(0) * std::sin(0.11 * column + 0.3 * row);
    const double beach = std::max(column - 70.0, 0.0) / 25;
    return draw(100 + 200 * row + column) < 0.002 ? kWall
                                                  : (6 + 24 * draw(1)) * (shoal + beach - 1);
  };
  Series tide;
  for (int time = 0; time <= 900; time += 10)
    tide.put(time, 0.15 * draw(2) * (1 - std::cos(time / (60 + 240 * draw(3)))));
  return {.rows = 20,
          .columns = 110,
          .cell_size = 25,
          .bed = field_of(bed),
          .manning = static_cast<float>(0.02 + 0.03 * draw(4)),
          .initial_level = 0,
          .duration = 900,
          .inflows = {{{{8, 80, 10, 82}}, Series::constant(100 * draw(5))}},
          .levels = {{.edge = Edge::kWest, .points = {{tide}}}},
          .rains = {{{3, 30, 17, 110}, Series::constant(1e-5)}}};
}

}  // namespace flood
