#pragma once

#include <optional>
#include <string>

namespace polder {

// All that model/standard_input.hpp offers, as often as it is asked for. None if nothing is
// offered. Throws std::system_error.
std::optional<std::string> read_offered_input();

}  // namespace polder
