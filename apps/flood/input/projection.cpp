#include "input/projection.hpp"

#include "input/refuse.hpp"

namespace flood {
namespace {

// Between nodes 5 km apart, a straight line strays from a projection by about half a metre.
constexpr Index kMostIntervals = 64;

}  // namespace

OGRSpatialReference on_globe(OGRSpatialReference crs) {
  if (crs.IsLocal()) crs.Clear();
  if (!crs.IsEmpty()) crs.StripVertical();
  crs.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  return crs;
}

OGRSpatialReference crs_of(const Terrain& terrain, const OGRSpatialReference& theirs,
                           const std::string& path) {
  const std::string& wkt = terrain.placement().crs_wkt;
  auto ours = on_globe(wkt.empty() ? OGRSpatialReference() : parse_crs(wkt, path));
  if (ours.IsEmpty() && theirs.IsGeographic()) {
    refuse(path,
           "it is in degrees, and the terrain has no coordinate system. State that, as in "
           R"(terrain = {{ file = "...", crs = "EPSG:27700" }})");
  }
  return ours;
}

std::optional<std::string> reproject(MapPoints& points, const OGRSpatialReference& from,
                                     const OGRSpatialReference& to) {
  const GdalErrors errors;
  const std::unique_ptr<OGRCoordinateTransformation> transformation(
      OGRCreateCoordinateTransformation(&from, &to));
  std::vector<int> done(points.x.size());
  if (transformation) {
    transformation->Transform(static_cast<int>(done.size()), points.x.data(), points.y.data(),
                              nullptr, done.data());
  }
  return std::ranges::count(done, 0) > 0 ? std::optional(errors.first()) : std::nullopt;
}

CellLattice::CellLattice(const Window& grid)
    : spacing_(kStripColumns *
               (std::max(grid.rows(), grid.columns()) / (kStripColumns * kMostIntervals) + 1)),
      down_((grid.rows() - 1) / spacing_ + 2),
      across_((grid.columns() - 1) / spacing_ + 2) {}

MapPoints CellLattice::centres(const Placement& map) const {
  MapPoints points;
  for_each_cell({0, 0, down_, across_}, [&](Index row, Index column) {
    points.x.push_back(map.x(static_cast<double>(column * spacing_) + 0.5));
    points.y.push_back(map.y(static_cast<double>(row * spacing_) + 0.5));
  });
  return points;
}

double CellLattice::between(std::span<const double> values, Index row, Index column) const {
  const Index top = std::min(row / spacing_, down_ - 2);
  const Index left = std::min(column / spacing_, across_ - 2);
  const Index node = top * across_ + left;
  const double down = static_cast<double>(row - top * spacing_) / static_cast<double>(spacing_);
  const double along =
      static_cast<double>(column - left * spacing_) / static_cast<double>(spacing_);
  const double west = values[node] + down * (values[node + across_] - values[node]);
  const double east = values[node + 1] + down * (values[node + 1 + across_] - values[node + 1]);
  return west + along * (east - west);
}

}  // namespace flood
