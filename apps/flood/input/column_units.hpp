#pragma once

#include "input/series_file.hpp"
#include "input/table_file.hpp"

namespace flood {

// The sizes of the units that a table states for its columns. Nothing if it states none, and has
// only plain words, so that SI may be assumed. Whatever is not understood throws a Doubt, and
// the scenario must then say.
std::optional<double> value_unit(const Table& table, std::size_t column, const Quantity& quantity);
std::optional<double> time_unit(const Table& table);

}  // namespace flood
