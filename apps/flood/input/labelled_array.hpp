#pragma once

#include <filesystem>

#include "input/raster_file.hpp"

namespace flood {

bool holds_labelled_arrays(const std::string& path);

// An array of a netCDF file or a Zarr store. GDAL's plain view of those takes the last dimension
// for x, whatever it is called, and misses most of what xarray and the CF conventions say of a
// grid.
class LabelledArray {
 public:
  using Array = std::shared_ptr<GDALMDArray>;

  // Throws InputError, as all else does. Weather has pixels and a map of its own.
  explicit LabelledArray(const RasterFile& file, bool is_weather = false);

  const GDALMDArray& array() const { return *array_; }
  const GDALDimension& dimension(std::size_t number) const {
    return *array_->GetDimensions()[number];
  }

  // The array and the groups around it, whose attributes may speak of it.
  std::vector<const GDALIHasAttribute*> describers() const;

  // Of those groups. The innermost of a name counts.
  Array variable(const std::string& name) const;  // null if there is none
  std::vector<Array> variables() const;
  std::vector<Array> variables_along(std::size_t number) const;  // a value for each of its places
  // The variable of a dimension's name, or else the only one that can be meant. Null if none is.
  Array coordinate(std::size_t number) const;

  // The dimensions besides those of a grid, and that of a stated member.
  std::vector<std::size_t> other_dimensions() const;

  bool was_member_misread() const { return was_member_misread_; }  // by 0.4.0

  // The grid at `index` along one of those. The rest must have one place only.
  StoredBand band(std::optional<std::size_t> dimension = {}, Index index = 0) const;

 private:
  void place(const RasterFile& file, bool is_weather);
  Array of_each_pixel(const char* name, char towards) const;

  std::string path_;
  std::string with_member_;  // the scenario's line for the file, as it would choose one
  std::filesystem::path store_;
  std::vector<std::shared_ptr<GDALGroup>> groups_;  // from the array's own to the root
  Array array_;
  std::size_t x_ = 0;
  std::size_t y_ = 0;
  std::optional<std::size_t> members_;  // that dimension
  Index member_ = 0;                    // the place along it
  bool was_member_misread_ = false;
  std::array<double, 6> transform_{};
  std::string axis_unit_;
  OGRSpatialReference crs_;
  std::array<Array, 2> degrees_;
  bool has_axes_ = true;
  std::string unknown_system_;
  std::shared_ptr<std::mutex> turn_ = std::make_shared<std::mutex>();
};

// GDAL's guess at a dimension's coordinate, or null. Only for what 0.4.0 made of a file.
LabelledArray::Array coordinate_of(const GDALDimension& dimension);

// Empty if there is none.
std::string attribute(const GDALIHasAttribute& owner, const char* name);

// Returns whether it could.
bool read_whole(const GDALMDArray& array, const GDALExtendedDataType& type, void* values);

// All of a small array, unpacked. Empty if it cannot be read.
std::vector<double> numbers_of(const GDALMDArray& array);

}  // namespace flood
