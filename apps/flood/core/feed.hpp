#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "core/series.hpp"
#include "core/window.hpp"

namespace flood {

struct AirGrids;
struct RainGrid;

// Something that a scenario takes from a file, and of which a run may take a newer version.
struct Feed {
  std::string name;

  // What the file says now, in the user's units, to a run that has come to the time `now` and
  // ends at `duration`. No rows if it cannot tell yet, which is never so at the start. Throws
  // InputError.
  std::function<Series(double now, double duration)> read;

  // The model's value is the user's divided by `per_unit`, less `datum`.
  double per_unit = 1;
  double datum = 0;

  bool is_live = false;      // it may change at any moment
  bool is_editable = false;  // or else only between two runs

  // Only for grids of rain, whose one value numbers a version. What those give when each is laid
  // over the ones before. Throws InputError.
  std::function<std::vector<RainGrid>(std::span<const double> versions, double duration)> grids;
  std::function<AirGrids(std::span<const double> versions, double duration)> air_grids;  // likewise
  Window rained_on;  // by grids of rain

  // The feeds of one live file take or refuse each of its versions together. Empty for others.
  std::string live_file;

  // What a record knows it by, beside its name: its key, and what the scenario states of its file.
  std::string source;
  double factor = 1;  // both are in its rows already
  double offset = 0;

  bool has_versions() const { return grids || air_grids; }

  Series for_model(Series series) const {
    for (double& value : series.values) value = value / per_unit - datum;
    return series;
  }
};

// The first feed is the run's duration, as a constant.
inline constexpr std::size_t kDurationFeed = 0;

// A row that a run has taken from a feed. Those that it took at one time replace the feed's rows
// from their first on. A plain value with no padding, so that it can be saved.
struct FeedRow {
  double taken_at = 0;
  std::uint64_t feed = 0;
  double time = 0;
  double value = 0;

  bool operator==(const FeedRow&) const = default;
};

}  // namespace flood
