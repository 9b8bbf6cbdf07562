// What the label of a column, or the name of a variable, says about wind and pressure.
#pragma once

#include "input/series_file.hpp"

namespace flood {

// Both are false for any quantity but those of the air.
bool names_quantity(const std::string& label, const Quantity& quantity);
bool names_something_else(const std::string& label, const Quantity& quantity);

// Whether it names the quantity, and has no word that could make it another, as "storm speed" has.
bool names_only_quantity(const std::string& label, const Quantity& quantity);

}  // namespace flood
