#pragma once

#include <memory>

#include "core/problem.hpp"
#include "input/height_map.hpp"
#include "input/raster.hpp"

namespace flood {

// The raster that gives a scenario its grid, and the fields of other rasters on that grid. Fields
// keep their rasters open, and throw InputError at a value that cannot be meant.
class Terrain {
 public:
  explicit Terrain(std::shared_ptr<const Raster> raster);

  const Placement& placement() const { return placement_; }
  Window grid() const { return raster_->grid(); }
  const Raster& raster() const { return *raster_; }
  double datum() const { return datum_; }

  Field bed() const;
  Field manning(std::shared_ptr<const Raster> raster) const;
  Field initial_depth(std::shared_ptr<const Raster> raster) const;
  Field infiltration(std::shared_ptr<const Raster> raster) const;           // in m/s
  Field state(std::shared_ptr<const Raster> raster, bool is_signed) const;  // one of its layers
  // The cells of that value, or else those above 0, which must then all have one value.
  Field mask(std::shared_ptr<const Raster> raster, std::optional<double> value) const;

  // Unless all of it lies below `lake_level`.
  void require_ground_outside(const Field& mask, const Raster& source, double lake_level) const;

  // Whether each cell of the window is ground rather than NODATA.
  std::vector<bool> ground(const Window& window) const;
  bool has_ground(const Window& window) const;                 // as Raster::sample
  const std::vector<Window>& walls() const { return walls_; }  // the boxes whose NODATA is meant

  // What the rasters so far must still be searched for, as the grid is too large for one worker.
  const std::vector<Requirement>& open_requirements() const { return *open_; }

 private:
  template <class Convert>
  Field field(std::shared_ptr<const Raster> raster, Convert convert,
              HeightMap::Read read = {}) const;

  // The raster's values on this grid.
  HeightMap::Read on_grid(const std::shared_ptr<const Raster>& raster) const;
  HeightMap::Read filled(const HeightMap::Read& read) const;  // where the scenario says

  // Requires the field, which comes from `source`, to be other than 0 on some ground.
  void require_on_ground(Field field, const Raster& source, std::string_view otherwise) const;
  void require_one_value(const std::shared_ptr<const Raster>& mask) const;

  std::shared_ptr<const Raster> raster_;
  Placement placement_;
  double datum_;
  std::vector<Window> walls_;
  HeightMap::Read heights_;
  std::shared_ptr<std::vector<Requirement>> open_ = std::make_shared<std::vector<Requirement>>();
};

// The size of a raster's values in mm/h. Throws InputError.
double infiltration_unit(const Raster& raster);

inline constexpr double kGreatestHeight = 9000;
inline constexpr double kGreatestManning = 10;

inline bool is_height(double metres) {
  return metres >= -kGreatestHeight && metres <= kGreatestHeight;
}

}  // namespace flood
