// Follows the gauges that have a warning level at every step, so no peak falls between two reports.
#pragma once

#include "core/ledger.hpp"

namespace flood {

class HighWater {
 public:
  explicit HighWater(const Problem& problem);

  // From the `bed` and the `depth` that `tick` has left in `cells`. Any thread may ask.
  Ledger at_gauges(const Tick& tick, const Plane<const float>& bed, const Plane<const float>& depth,
                   const Window& cells) const;

 private:
  struct Watched {
    Index row = 0;
    Index column = 0;
    std::size_t gauge = 0;
    double warning_level = 0;
  };

  ByCell<Watched> gauges_;
};

}  // namespace flood
