#include "core/synthetic.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/mix.hpp"

// Only exactly rounded arithmetic is used, so that every machine makes the same terrain. Relief is
// a sum of products of a row's profile and a column's, which costs a few operations a cell.
namespace flood {
namespace {

constexpr double kCellSize = 10;
constexpr double kTimeStep = 0.25;  // exact in binary, and stable for signals of up to 40 m/s

// A smooth random curve between -1 and 1, with a knot at each whole `place`.
float noise(std::uint64_t seed, std::uint64_t curve, double place) {
  const double knot = std::floor(place);
  const auto height = [&](double at) {
    const std::uint64_t bits = mix(mix(mix(seed) + curve) + static_cast<std::int64_t>(at));
    return static_cast<double>(bits >> 11) * 0x1p-52 - 1;
  };
  const double part = place - knot;
  const double blend = part * part * (3 - 2 * part);
  return static_cast<float>(height(knot) + blend * (height(knot + 1) - height(knot)));
}

// Mounds and hollows between -1 and 1, about `size` cells across, and smaller ones on them.
void add_relief(std::uint64_t seed, double size, float height, const Window& window,
                std::span<float> values) {
  std::vector<float> coarse;
  std::vector<float> fine;
  for (Index column = window.left; column < window.right; ++column) {
    coarse.push_back(0.7F * height * noise(seed, 0, static_cast<double>(column) / size));
    fine.push_back(0.3F * height * noise(seed, 1, static_cast<double>(column) / size * 3.3));
  }
  for (Index row = window.top; row < window.bottom; ++row) {
    const float coarse_row = noise(seed, 2, static_cast<double>(row) / size);
    const float fine_row = noise(seed, 3, static_cast<double>(row) / size * 3.3);
    float* line = values.data() + (row - window.top) * window.columns();
    for (Index at = 0; at < window.columns(); ++at) {
      line[at] += coarse_row * coarse[at] + fine_row * fine[at];
    }
  }
}

// A walled sea, 3 to 9 m deep, whose uneven surface sloshes.
void make_wet(Problem& problem, std::uint64_t seed) {
  problem.manning = 0.02F;
  problem.bed = [seed](const Window& window, std::span<float> values) {
    std::ranges::fill(values, -6.0F);
    add_relief(seed, 90, 2, window, values);
  };
  problem.initial_depth = [seed](const Window& window, std::span<float> values) {
    std::ranges::fill(values, 6.0F);
    add_relief(seed, 90, -2, window, values);
    add_relief(seed + 1, 140, 1, window, values);
  };
}

// A valley that winds from the west down to a sea in the east. Places are fractions of the side.
class Basin {
 public:
  Basin(Index cells, std::uint64_t seed) : cells_(static_cast<double>(cells)), seed_(seed) {}

  // The middle of the river, as a fraction of the way south.
  float river(Index column) const { return 0.45F + 0.15F * noise(seed_, 4, place(column) * 5); }

  // The ground rises inland, and away from the river until the sea drowns the valley.
  float smooth_bed(Index row, Index column, float river) const {
    const float inland = kCoast - place(column);
    const float sides =
        std::min(std::abs(place(row) - river) * 45, std::min(4 + 60 * inland, 9.0F));
    return std::max(20 * inland - 3 + std::max(sides, 0.0F), -6.0F);
  }

  // The river starts 3 m deep, and meets the sea at level 0.
  float initial_level(Index column) const { return std::max(20 * (kCoast - place(column)), 0.0F); }

  void bed(const Window& window, std::span<float> values) const {
    std::vector<float> rivers;
    for (Index column = window.left; column < window.right; ++column) {
      rivers.push_back(river(column));
    }
    float* value = values.data();
    for (Index row = window.top; row < window.bottom; ++row) {
      for (Index at = 0; at < window.columns(); ++at) {
        *value++ = smooth_bed(row, window.left + at, rivers[at]);
      }
    }
    add_relief(seed_, 40, 0.4F, window, values);
  }

  void initial_depth(const Window& window, std::span<float> values) const {
    bed(window, values);
    float* value = values.data();
    for (Index row = window.top; row < window.bottom; ++row) {
      for (Index column = window.left; column < window.right; ++column, ++value) {
        *value = initial_level(column) - *value;
      }
    }
  }

  // The cells between these fractions of the side, and at least one.
  Window part(double top, double left, double bottom, double right) const {
    const auto cell = [&](double fraction) { return static_cast<Index>(fraction * cells_); };
    return {cell(top), cell(left), std::max(cell(bottom), cell(top) + 1),
            std::max(cell(right), cell(left) + 1)};
  }

 private:
  static constexpr float kCoast = 0.88F;

  float place(Index cell) const { return static_cast<float>(cell) / static_cast<float>(cells_); }

  double cells_;
  std::uint64_t seed_;
};

// A flood wave comes down the river, a surge comes up from the sea, and a storm crosses the hills.
void make_basin(Problem& problem, std::uint64_t seed) {
  const Basin basin(problem.rows, seed);
  problem.manning = 0.035F;
  problem.bed = std::bind_front(&Basin::bed, basin);
  problem.initial_depth = std::bind_front(&Basin::initial_depth, basin);

  const double source = basin.river(0);
  Inflow river{{basin.part(source - 0.02, 0, source + 0.02, 0.004)}};
  const double width = static_cast<double>(river.cells[0].rows()) * kCellSize;
  river.discharge = {{0, 300, 3600}, {3 * width, 8 * width, 3 * width}};
  problem.inflows = {river};
  problem.levels = {{.edge = Edge::kEast, .points = {{Series{{0, 400, 2400}, {0, 1, 0}}}}}};

  constexpr double kDownpour = 0.08 / 3600;
  const Window storm = basin.part(0.08, 0.2, 0.25, 0.4);
  problem.rains = {{storm, {{0, 1800}, {kDownpour, kDownpour / 4}, Series::Between::kHeld}}};

  problem.gauge_every = 60;
  for (const auto& [name, place] : {std::pair{"upstream", 0.1}, std::pair{"estuary", 0.85}}) {
    const Index column = basin.part(0, place, 0, place).left;
    const Index row = basin.part(basin.river(column), 0, 0, 0).top;
    problem.gauges.push_back({name, row, column});
  }
}

}  // namespace

Problem synthetic_problem(std::string_view name, Index cells, Index steps, std::uint64_t seed) {
  Problem problem;
  problem.rows = problem.columns = cells;
  problem.cell_size = kCellSize;
  problem.time_step = kTimeStep;
  problem.duration = static_cast<double>(steps) * kTimeStep;
  if (name == "wet") {
    make_wet(problem, seed);
  } else if (name == "basin") {
    make_basin(problem, seed);
  } else {
    throw InputError(fmt::format("there is no synthetic terrain '{}': choose wet or basin", name));
  }
  problem.fingerprint = mix(mix(mix(mix(seed) + cells) + steps) + name.size());
  return problem;
}

}  // namespace flood
