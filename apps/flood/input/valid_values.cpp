#include "input/valid_values.hpp"

#include <algorithm>

namespace flood {

ValidValues::ValidValues(const GDALMDArray& array) {
  const GDALDataType type = array.GetDataType().GetNumericDataType();
  const auto numbers = [&](const char* name, bool may_be_unpacked) {
    const auto attribute = array.GetAttribute(name);
    if (!attribute) return std::vector<double>();
    const bool is_text = attribute->GetDataType().GetClass() != GEDTC_NUMERIC;
    std::vector values = is_text ? std::vector<double>() : attribute->ReadAsDoubleArray();
    const bool is_unpacked =
        may_be_unpacked && GDALDataTypeIsInteger(type) != 0 &&
        GDALDataTypeIsFloating(attribute->GetDataType().GetNumericDataType()) != 0;
    for (double& value : values) {
      if (is_unpacked) value = (value - array.GetOffset()) / array.GetScale();
      if (type == GDT_Float32) value = GDALAdjustValueToDataType(type, value, nullptr, nullptr);
    }
    return values;
  };
  missing_ = numbers("missing_value", false);
  std::ranges::copy(numbers("_FillValue", false), std::back_inserter(missing_));
  if (bool has_one = false; array.GetRawNoDataValue() != nullptr) {
    missing_.push_back(array.GetNoDataValueAsDouble(&has_one));
  }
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

bool ValidValues::has(double stored) const {
  return stored >= least_ && stored <= most_ && std::ranges::count(missing_, stored) == 0;
}

}  // namespace flood
