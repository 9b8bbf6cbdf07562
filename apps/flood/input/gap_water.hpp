// Whether a forecast can fill a pond behind NODATA (journal/flood-gaps-in-the-terrain.md).
#pragma once

#include <future>

#include "core/problem.hpp"
#include "input/height_map.hpp"
#include "input/run_off.hpp"

namespace flood {

struct GapPond {
  double floor = 0;  // at the gap
  double level = 0;
  double volume = 0;          // m3
  std::vector<Spot> cells{};  // the first lies at the gap
};

enum class Sources { kSeaAndRivers, kAll };

// It errs towards too much water. Several threads may ask at once.
class GapWater {
 public:
  explicit GapWater(const Problem& problem);

  // Not if the scenario gives the pond a way out.
  bool fills(HeightMap& map, const GapPond& pond, Sources sources) const;

 private:
  bool is_live(const Series& series) const;
  bool is_drained(const GapPond& pond) const;
  double from_inflows(const GapPond& pond) const;
  bool gets_run_off(HeightMap& map, const GapPond& pond, double volume) const;
  bool runs_into_pond(HeightMap& map, const Catchment& land, double volume) const;
  std::vector<double> rain_on(const Catchment& land, double from, double until) const;

  struct River {
    Spot source;
    std::shared_future<float> height;  // read when it is first needed
    double volume;
  };

  const Problem& problem_;
  double sea_;  // the highest level that it may reach
  bool has_live_grids_;
  std::vector<River> rivers_;
};

}  // namespace flood
