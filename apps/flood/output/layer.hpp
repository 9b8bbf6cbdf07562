#pragma once

#include "core/results.hpp"

namespace flood {

// One of the rasters of a forecast.
struct Layer {
  const char* name;
  const char* description;
  const char* unit;
  FinalCells::Values FinalCells::*member = nullptr;
};

}  // namespace flood
