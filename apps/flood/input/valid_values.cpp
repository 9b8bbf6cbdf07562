#include "input/valid_values.hpp"

#include <netcdf.h>

#include <algorithm>
#include <cmath>

#include "input/labelled_array.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

// A missing value in words, such as "NaN", can match no number.
std::vector<double> numbers_in(const GDALAttribute& attribute) {
  if (attribute.GetDataType().GetClass() == GEDTC_NUMERIC) return attribute.ReadAsDoubleArray();
  const char* text = attribute.ReadAsString();
  std::vector<double> numbers;
  for (const std::string_view word : split(text != nullptr ? text : "", " ")) {
    if (const auto number = parse_number(word)) numbers.push_back(*number);
  }
  return numbers;
}

double packing(const GDALMDArray& array, const char* name, double by_gdal) {
  const auto found = array.GetAttribute(name);
  if (!found || found->GetDataType().GetClass() == GEDTC_NUMERIC) return by_gdal;
  if (const auto number = parse_number(attribute(array, name))) return *number;
  refuse(array.GetFullName(), "its {} \"{:.60}\" is no number", name, attribute(array, name));
}

}  // namespace

ValidValues::ValidValues(const GDALMDArray& array, bool is_netcdf)
    : scale_(packing(array, "scale_factor", array.GetScale())),
      offset_(packing(array, "add_offset", array.GetOffset())) {
  const GDALDataType type = array.GetDataType().GetNumericDataType();
  const bool is_signed = GDALDataTypeIsSigned(type) != 0;
  if (GDALDataTypeIsInteger(type) != 0 &&
      lower_case(attribute(array, "_Unsigned")) == (is_signed ? "true" : "false")) {
    wrap_ = std::ldexp(1.0, GDALGetDataTypeSizeBits(type));
    lowest_ = is_signed ? 0 : -wrap_ / 2;
  }
  const auto numbers = [&](const char* name, bool may_be_unpacked) {
    const auto attribute = array.GetAttribute(name);
    if (!attribute) return std::vector<double>();
    std::vector values = numbers_in(*attribute);
    const bool is_unpacked =
        may_be_unpacked && GDALDataTypeIsInteger(type) != 0 &&
        GDALDataTypeIsFloating(attribute->GetDataType().GetNumericDataType()) != 0;
    for (double& value : values) {
      value = is_unpacked ? (value - offset_) / scale_ : with_sign(value);
      if (type == GDT_Float32) value = GDALAdjustValueToDataType(type, value, nullptr, nullptr);
    }
    return values;
  };
  missing_ = numbers("missing_value", false);
  std::ranges::copy(numbers("_FillValue", false), std::back_inserter(missing_));
  if (bool has_one = false; array.GetRawNoDataValue() != nullptr) {
    const double fill = with_sign(array.GetNoDataValueAsDouble(&has_one));
    fills_with_zero_ = fill == 0 && std::ranges::count(missing_, 0.0) == 0;
    missing_.push_back(fill);
  }
  // What netCDF gives where nothing was written. Any byte may be a datum.
  static const std::map<GDALDataType, double> unwritten{
      {GDT_Int16, NC_FILL_SHORT}, {GDT_UInt16, NC_FILL_USHORT}, {GDT_Int32, NC_FILL_INT},
      {GDT_UInt32, NC_FILL_UINT}, {GDT_Float32, NC_FILL_FLOAT}, {GDT_Float64, NC_FILL_DOUBLE}};
  if (is_netcdf && wrap_ == 0 && !array.GetAttribute("_FillValue") && unwritten.contains(type))
    unwritten_ = unwritten.at(type);
  for (const double least : numbers("valid_min", true)) least_ = least;
  for (const double most : numbers("valid_max", true)) most_ = most;
  if (const auto range = numbers("valid_range", true); range.size() == 2) {
    least_ = std::ranges::min(range);
    most_ = std::ranges::max(range);
  }
  if (GDALDataTypeIsInteger(type) != 0) {  // an unpacked limit is seldom exact
    least_ = std::round(least_);
    most_ = std::round(most_);
  }
}

double ValidValues::stored(double read) const {
  apply({&read, 1});
  return read;
}

void ValidValues::blank_unwritten(std::span<double> values) const {
  if (unwritten_)
    std::ranges::replace(values, *unwritten_, std::numeric_limits<double>::quiet_NaN());
}

void ValidValues::apply(std::span<double> read) const {
  constexpr double kNone = std::numeric_limits<double>::quiet_NaN();
  if (wrap_ != 0)
    std::ranges::transform(read, read.begin(), [&](double one) { return with_sign(one); });
  const double least = least_;
  const double most = most_;
  for (double& value : read) {
    const double low = value >= least ? value : kNone;
    value = low <= most ? low : kNone;
  }
  for (const double mark : missing_) {
    for (double& value : read) value = value == mark ? kNone : value;
  }
}

}  // namespace flood
