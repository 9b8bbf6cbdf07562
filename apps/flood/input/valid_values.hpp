#pragma once

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "input/gdal.hpp"

namespace flood {

// Which stored values of an array are data, and how they are packed, by the CF conventions. GDAL
// takes only one missing value, compares a range with packed values whatever its type says, and
// passes over numbers in text and a Zarr array's _Unsigned.
class ValidValues {
 public:
  explicit ValidValues(const GDALMDArray& array, bool is_netcdf = false);  // throws InputError

  // What GDAL has read, with the sign that is meant. NaN if it is no datum.
  double stored(double read) const;
  void apply(std::span<double> read) const;  // the same for each
  // Those leave netCDF's default fill value, which this makes NaN.
  void blank_unwritten(std::span<double> values) const;

  // Whether 0 is missing by the array's fill value alone, which is zarr-python's default.
  bool fills_with_zero() const { return fills_with_zero_; }
  void keep_zero() { std::erase(missing_, 0.0); }

  double scale() const { return scale_; }
  double offset() const { return offset_; }

 private:
  double with_sign(double read) const {
    return read < lowest_ ? read + wrap_ : read >= lowest_ + wrap_ ? read - wrap_ : read;
  }

  double lowest_ = 0;  // of the integers that are meant
  double wrap_ = 0;    // how many those are, if the type has the other sign
  double scale_ = 1;
  double offset_ = 0;
  std::vector<double> missing_;
  std::optional<double> unwritten_;
  bool fills_with_zero_ = false;
  double least_ = -std::numeric_limits<double>::infinity();
  double most_ = std::numeric_limits<double>::infinity();
};

}  // namespace flood
