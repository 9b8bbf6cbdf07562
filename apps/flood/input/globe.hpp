#pragma once

#include "input/projection.hpp"

namespace flood {

// Where a terrain's cells lie on the Earth. Until it is told more, all lie on the equator, and the
// north is the map's.
class Globe {
 public:
  explicit Globe(const Terrain& terrain);

  // Whether the terrain has a coordinate system, as the last two calls need.
  bool is_placed() const;

  void set_latitude(double degrees);
  // These throw InputError about `place`.
  void find_latitudes(const std::string& place);
  void find_north(const OGRSpatialReference& axes, const std::string& place);  // their y, if any

  GlobePlace operator()(Index row, Index column) const;
  void add_to(Fingerprint& fingerprint) const;

 private:
  double degrees_per_unit() const;
  std::vector<double> y_in(const OGRSpatialReference& axes, double east, double north,
                           const std::string& place) const;

  Terrain terrain_;
  CellLattice lattice_;
  std::vector<double> latitudes_;  // at each of its nodes
  MapPoints north_;
  bool has_latitudes_from_grads_ = false;
};

}  // namespace flood
