#pragma once

#include "input/series_file.hpp"
#include "input/table_file.hpp"

namespace flood {

// The sizes of the units that a table states for its columns, or nothing if it states none.
//
// A unit in a label's brackets, or as a whole label, is certain. Anything else in those brackets
// could be a unit that we do not know, and a unit among other words could be a mere word. Both
// throw InputError, and the scenario must then say.
std::optional<double> value_unit(const Table& table, std::size_t column, const Quantity& quantity);
std::optional<double> time_unit(const Table& table, const Quantity& quantity);

}  // namespace flood
