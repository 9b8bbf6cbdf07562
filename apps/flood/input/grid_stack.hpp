#pragma once

#include <polder/input.hpp>

#include "input/raster.hpp"
#include "input/time_axis.hpp"

namespace flood {

// The grids of one variable at several times, in a netCDF file or a Zarr store that stays open.
// Any thread may read them. All calls throw InputError.
class GridStack {
 public:
  // `what` they are of is for messages.
  GridStack(const RasterFile& file, std::optional<Instant> start, Raster::Holds holds,
            std::string_view what);

  const LabelledArray& cube() const { return cube_; }
  const GDALMDArray& array() const { return cube_.array(); }
  const TimeAxis& axis() const { return axis_; }
  const Raster& first() const { return first_; }  // all grids have its place and packing

  std::vector<double> read(Index index, const Window& window) const;  // as Raster::read

  void note_misreadings(bool follows_degrees, Fingerprint& fingerprint) const;

  // For messages.
  std::string time_text(Index index) const { return moment_text(axis_.times[index], start_); }
  std::string position(const Pixel& pixel) const;

 private:
  std::optional<Instant> start_;
  Raster::Holds holds_;
  polder::InputInParts input_;  // before the file is opened
  LabelledArray cube_;
  TimeAxis axis_;
  Raster first_;
  mutable std::map<Index, std::shared_ptr<const Raster>> open_;
};

}  // namespace flood
