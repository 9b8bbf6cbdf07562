#include "input/globe.hpp"

#include <numbers>

#include "core/degrees.hpp"
#include "input/refuse.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

double settled(double value) {
  constexpr double kParts = 4096;
  return std::round(value * kParts) / kParts + 0.0;  // with no -0
}

}  // namespace

Globe::Globe(const Terrain& terrain)
    : terrain_(terrain),
      lattice_(terrain.grid()),
      latitudes_(lattice_.centres(terrain.placement()).x.size()),
      north_{latitudes_, std::vector(latitudes_.size(), 1.0)} {}

bool Globe::is_placed() const { return !crs_of(terrain_, OGRSpatialReference(), "").IsEmpty(); }

void Globe::set_latitude(double degrees) { std::ranges::fill(latitudes_, degrees); }

// Of the places so many cells east and north of the nodes. With no axes, it is their latitude.
std::vector<double> Globe::y_in(const OGRSpatialReference& axes, double east, double north,
                                const std::string& place) const {
  const OGRSpatialReference ours = crs_of(terrain_, axes, place);
  OGRSpatialReference degrees;
  degrees.CopyGeogCSFrom(&ours);
  Placement map = terrain_.placement();
  map.west += east * map.cell_width;
  map.north += north * map.cell_height;
  MapPoints points = lattice_.centres(map);
  if (const auto failure = reproject(points, ours, on_globe(axes.IsEmpty() ? degrees : axes))) {
    refuse(place, "the terrain's coordinates have no place on the globe in {}: {}. Check its crs.",
           ours.GetName(), *failure);
  }
  const double size = degrees_per_unit();
  if (axes.IsEmpty() && !same_size(size, 1)) {
    for (double& latitude : points.y) latitude *= size;
  }
  return points.y;
}

// France's older maps count in grads.
double Globe::degrees_per_unit() const {
  return crs_of(terrain_, OGRSpatialReference(), "").GetAngularUnits() * 180 / std::numbers::pi;
}

void Globe::find_latitudes(const std::string& place) {
  std::ranges::transform(y_in(OGRSpatialReference(), 0, 0, place), latitudes_.begin(), settled);
  has_latitudes_from_grads_ = !same_size(degrees_per_unit(), 1);
}

void Globe::find_north(const OGRSpatialReference& axes, const std::string& place) {
  const std::vector<double> here = y_in(axes, 0, 0, place);
  const std::vector<double> east = y_in(axes, 1, 0, place);
  const std::vector<double> north = y_in(axes, 0, 1, place);
  for (std::size_t node = 0; node < here.size(); ++node) {
    const double length = std::hypot(east[node] - here[node], north[node] - here[node]);
    north_.x[node] = settled((east[node] - here[node]) / length);
    north_.y[node] = settled((north[node] - here[node]) / length);
  }
}

GlobePlace Globe::operator()(Index row, Index column) const {
  return {static_cast<float>(sine_of_degrees(lattice_.between(latitudes_, row, column))),
          static_cast<float>(lattice_.between(north_.x, row, column)),
          static_cast<float>(lattice_.between(north_.y, row, column))};
}

void Globe::add_to(Fingerprint& fingerprint) const {
  for (const auto* values : {&latitudes_, &north_.x, &north_.y}) fingerprint.add(*values);
  if (has_latitudes_from_grads_)
    fingerprint.note_misreading("latitudes", terrain_.raster().file().as_written);
}

}  // namespace flood
