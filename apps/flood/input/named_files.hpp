#pragma once

#include "input/air_grids.hpp"
#include "input/rain_file.hpp"
#include "input/raster.hpp"
#include "input/section.hpp"
#include "input/series_file.hpp"

namespace flood {

// A scenario names a file as "dem.tif", or as { file = "dem.tif", unit = "ft" } to state what the
// file does not.

RasterFile raster_file(const Section& section, std::string_view key, Raster::Holds holds);

// The value that marks the cells of the section's `mask`, if it states one.
std::optional<double> mask_value(const Section& section);

// The date of time 0, if the scenario has one.
std::optional<Instant> start_of(const Section& scenario);
Instant date_at(const Section& section, std::string_view key, const Section& scenario);

// `scenario` has the start of the run, and the time zone of all that state none. A file that is
// live, or that `may_be_gone`, need not exist.
SeriesFile series_file(const Section& section, const Quantity& quantity, const Section& scenario,
                       bool may_be_gone);

// Whether the key names grids, and not a series.
bool names_grids(const Section& section, std::string_view key);
RainFile rain_file(const Section& section, const Section& scenario);
AirFile air_file(const Section& section, std::string_view key);  // with no start or adjustment

// A levee's `file`, whose layer is given as its variable.
RasterFile line_file(const Section& section);

}  // namespace flood
