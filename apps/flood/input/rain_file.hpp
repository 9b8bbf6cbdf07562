#pragma once

#include "input/adjustment.hpp"
#include "input/dates.hpp"
#include "input/raster_file.hpp"

namespace flood {

// Grids of rain at several times, and what a scenario states about them.
struct RainFile {
  // What a grid stands for, beside its time.
  enum class Period { kBefore, kAfter, kRunningTotal };

  RasterFile raster;
  std::optional<Instant> start;
  std::string unit;
  std::optional<Period> period;
  bool gaps_are_dry = false;
  std::optional<bool> is_uneven;  // a longer interval between two times is no gap
  bool is_live = false;           // each version may then cover only some of the run
  Adjustment adjustment;          // in mm/h
};

}  // namespace flood
