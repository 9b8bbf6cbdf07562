#pragma once

#include <limits>
#include <vector>

#include "input/gdal.hpp"

namespace flood {

// Which stored values of an array are data, by the CF conventions. GDAL's own mask takes only one
// missing value, and compares a range with packed values whatever its type says.
class ValidValues {
 public:
  explicit ValidValues(const GDALMDArray& array);

  bool has(double stored) const;

 private:
  std::vector<double> missing_;
  double least_ = -std::numeric_limits<double>::infinity();
  double most_ = std::numeric_limits<double>::infinity();
};

}  // namespace flood
