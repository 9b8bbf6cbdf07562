#pragma once

#include <vector>

#include "input/series_file.hpp"
#include "input/table_file.hpp"

namespace flood {

// The dates in a column, as seconds from the start. The clock time may have a column of its own,
// and the zone may stand in a column or a label. Throws InputError or a Doubt rather than guess.
std::vector<double> seconds_of_dates(const Table& table, std::size_t column, std::size_t values,
                                     const SeriesFile& file);

// For times that are numbers: the seconds from the start to the date that they count from, as in
// "hours since 2024-01-31 18:00".
double time_origin(const Table& table, const SeriesFile& file);

}  // namespace flood
