// A later release may ask how to read a file where an earlier one did not. A saved forecast must
// resume once its scenario has the answer, unless that changes what the forecast has been reading.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "input/rain_file.hpp"
#include "input/raster.hpp"
#include "input/series_file.hpp"

namespace flood {

// Knows which of a scenario's statements say only what would be assumed without them.
class Statements {
 public:
  // The fingerprint of all that a run takes from such a file, but its cells. Throws InputError.
  using RainReading = std::function<std::uint64_t(const RainFile&)>;

  void add(const std::shared_ptr<const Raster>& raster, Raster::Holds holds);
  void add(const SeriesFile& file, const Quantity& quantity, const std::string& scenario_zone,
           double from);
  void add(const RainFile& file, const std::string& terrain_crs, const RainReading& reading);
  // One that changes nothing that is read, or only what the scenario's fingerprint has anyway.
  void add_harmless(const RasterFile& file, const char* statement);
  void add_time_unit(const RasterFile& grids, bool is_live);

  // Whether `is_saved` holds for a text that the scenario may have had before such statements were
  // added. Only this reads files. `is_taken_over` is for a job of 0.3.0 or earlier.
  bool had_text(const toml::table& scenario, bool is_taken_over,
                const std::function<bool(const std::string&)>& is_saved) const;

 private:
  using Key = std::pair<std::string, std::string>;  // a file as it is written, and a statement

  std::multimap<Key, std::function<bool()>> is_idle_;  // for each mention of the file
  std::map<Key, std::function<bool()>> is_needed_;     // to read a series at all
  std::set<Key> of_live_series_;
};

}  // namespace flood
