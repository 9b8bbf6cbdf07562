#include "core/air.hpp"

#include <bit>

#include "core/degrees.hpp"

namespace flood {
namespace {

constexpr double kAirDensity = 1.225;  // kg/m3
constexpr double kSeaDensity = 1025;
constexpr double kEarthTurn = 7.292115e-5;  // radians a second
constexpr double kMostSpacing = 64;

// Garratt (1977). The sea gets no rougher from about 26 m/s on.
double drag_at(double speed) { return std::min(0.75e-3 + 0.067e-3 * speed, 2.5e-3); }

Index spacing_for(const AirPlan& plan) {
  auto most = static_cast<Index>(kMostSpacing);
  for_each_value(plan, [&](const AirValue& value) {
    if (value.grids) most = std::min(most, widest_spacing_for(*value.grids));
  });
  return most;
}

// A moment between two of some rising times.
struct Interval {
  Interval(const std::vector<double>& times, double time)
      : after(std::upper_bound(times.begin(), times.end() - 1, time) - times.begin()),
        before(std::max<std::size_t>(after, 1) - 1),
        share(after == before
                  ? 0
                  : std::min((time - times[before]) / (times[after] - times[before]), 1.0)) {}

  std::size_t after;
  std::size_t before;
  double share;
};

}  // namespace

// At least two nodes for each pixel.
Index widest_spacing_for(const AirGrids& grids) {
  return static_cast<Index>(std::bit_floor(
      static_cast<std::size_t>(std::clamp(grids.pixel_size / 2, 1.0, kMostSpacing))));
}

Window nodes_around(const Window& cells, Index spacing) {
  return {cells.top / spacing, cells.left / spacing, (cells.bottom - 1) / spacing + 2,
          (cells.right - 1) / spacing + 2};
}

float head_of(double pressure) {
  return static_cast<float>((pressure - kStandardPressure) *
                            (100 / (kSeaDensity * scheme::kGravity)));
}

double Weather::Value::at(std::size_t node, bool is_direction) const {
  return before ? between((*before)[node], (*after)[node], share, is_direction) : everywhere;
}

std::size_t Weather::number_of(Index row, Index column) const {
  return (row - nodes_.top) * nodes_.columns() + column - nodes_.left;
}

Weather::Push Weather::at_node(Index row, Index column) const {
  const std::size_t node = number_of(row, column);
  const GlobePlace& place = (*globe_)[node];
  Push push;
  if (plan_->pressure) push.head = head_of(pressure_.at(node));
  if (plan_->has_coriolis)
    push.turn = static_cast<float>(2 * kEarthTurn * seconds_ * place.sine_of_latitude);
  if (!plan_->wind) return push;

  const Wind& wind = *plan_->wind;
  const double first = wind_[0].at(node);
  const double second = wind_[1].at(node, wind.is_polar);
  const double east = wind.is_polar ? -first * sine_of_degrees(second) : first;
  const double north = wind.is_polar ? -first * cosine_of_degrees(second) : second;
  const double speed = std::sqrt(east * east + north * north);
  const double gain =
      kAirDensity / kSeaDensity * seconds_ * (wind.drag ? *wind.drag : drag_at(speed)) * speed;
  push.east = static_cast<float>(gain * (east * place.north_y + north * place.north_x));
  push.south = static_cast<float>(gain * (east * place.north_x - north * place.north_y));
  return push;
}

float Weather::head_at_cell(Index row, Index column) const {
  const auto part = [&](Index at) {
    return static_cast<double>(at % spacing_) / static_cast<double>(spacing_);
  };
  const auto along = [&](Index node_row) {
    const std::size_t west = number_of(node_row, column / spacing_);
    return between(pressure_.at(west), pressure_.at(west + 1), part(column), false);
  };
  return head_of(between(along(row / spacing_), along(row / spacing_ + 1), part(row), false));
}

Air::Air(const AirPlan& plan) : plan_(plan), spacing_(spacing_for(plan)) {}

std::shared_ptr<const Weather> Air::weather(const Tick& tick, const Window& cells) {
  if (!plan_.acts() || cells.empty()) return nullptr;
  cover(cells);
  auto weather = std::make_shared<Weather>();
  weather->plan_ = &plan_;
  weather->spacing_ = spacing_;
  weather->nodes_ = nodes_;
  weather->seconds_ = tick.length;
  weather->globe_ = globe_;
  if (const auto& wind = plan_.wind) {
    weather->wind_ = {value_of(wind->parts[0], tick.end(), false),
                      value_of(wind->parts[1], tick.end(), wind->is_polar)};
  }
  if (plan_.pressure) weather->pressure_ = value_of(*plan_.pressure, tick.end(), false);
  return weather;
}

void Air::cover(const Window& cells) {
  const Window needed = nodes_around(cells, spacing_);
  if ((needed & nodes_) == needed) return;
  nodes_ = needed;
  grids_.clear();
  std::vector<GlobePlace> places;
  for_each_cell(nodes_, [&](Index row, Index column) {
    GlobePlace& place = places.emplace_back(plan_.globe(row * spacing_, column * spacing_));
    for_each_value(plan_, [&](const AirValue& value) {
      if (!value.grids || !value.grids->axes) return;
      const GlobePlace own = value.grids->axes(row * spacing_, column * spacing_);
      place = {place.sine_of_latitude, own.north_x, own.north_y};
    });
  });
  globe_ = std::make_shared<const std::vector<GlobePlace>>(std::move(places));
}

Weather::Value Air::value_of(const AirValue& value, double time, bool is_direction) {
  if (!value.grids) {
    const Interval rows(value.series.times, time);
    const std::vector<double>& values = value.series.values;
    return {.everywhere =
                between(values[rows.before], values[rows.after], rows.share, is_direction)};
  }
  const Interval interval(value.grids->times, time);
  Grids& grids = grids_[&value];
  grids.erase(grids.begin(), grids.lower_bound(interval.before));
  for (const std::size_t number : {interval.before, interval.after}) {
    if (grids.contains(number)) continue;
    grids.emplace(number, std::make_shared<const std::vector<float>>(
                              value.grids->read(number, nodes_, spacing_)));
  }
  return {grids[interval.before], grids[interval.after], interval.share};
}

// With a node in each pixel, and in each cell around all that the nodes of a run may span.
void check_air_grids(const AirGrids& grids, const Window& cells, double from, double until) {
  const Index widest = widest_spacing_for(grids);
  const Window nodes = nodes_around(cells, widest);
  const Window span{0, 0, (nodes.bottom - 1) * widest + 1, (nodes.right - 1) * widest + 1};
  const auto longest = static_cast<double>(std::max(cells.rows(), cells.columns()));
  const auto spacing = static_cast<Index>(std::clamp(grids.pixel_size, 1.0, longest));
  const Window within{0, 0, (span.bottom - 1) / spacing + 1, (span.right - 1) / spacing + 1};
  const std::vector<double>& times = grids.times;
  for (std::size_t time = 0; time < times.size(); ++time) {
    if (times[time] <= from || (time > 0 && times[time - 1] >= until)) continue;
    grids.read(time, within, spacing);
    for (const Edge edge : kEdges) grids.read(time, cells_on(edge, span), 1);
  }
}

}  // namespace flood
