// The parts of a scenario that make a storm surge. All calls throw InputError.
#pragma once

#include "input/feed_reader.hpp"
#include "input/globe.hpp"

namespace flood {

class SurgeSections {
 public:
  // All must outlive it. The problem must have its start time and its duration.
  SurgeSections(const Section& top, const Terrain& terrain, FeedReader& feeds,
                Fingerprint& fingerprint, Statements& statements, Scenario& scenario);

  void read_coriolis();
  void read_wind(const Section& section);
  void read_pressure(const Section& section);

  // After those. It adds to the problem's requirements.
  void finish();

 private:
  AirValue value(const Section& section, const Quantity& quantity, const Adjustment& adjustment);

  const Section& top_;
  const Terrain& terrain_;
  FeedReader& feeds_;
  Fingerprint& fingerprint_;
  Statements& statements_;
  Scenario& scenario_;
  AirPlan& plan_ = scenario_.problem.air;
  Globe globe_;
};

// Sets what a level's `open` and `reference_pressure` say.
void read_sea_keys(const Section& section, const Section& top, Level& level);

}  // namespace flood
