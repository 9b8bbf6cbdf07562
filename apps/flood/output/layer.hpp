#pragma once

#include "core/results.hpp"

namespace flood {

// One of the rasters of a forecast.
struct Layer {
  enum class Kind {
    kPlain,
    kHeight,  // on the problem's datum
    kLevel,   // a depth, shown as a height, and only in cells that were flooded
    kMoment,  // in seconds from time 0, and only in cells that were flooded
  };

  std::string name;
  std::string description;
  std::string unit;
  FinalCells::Values FinalCells::*member = nullptr;
  Kind kind = Kind::kPlain;
};

}  // namespace flood
