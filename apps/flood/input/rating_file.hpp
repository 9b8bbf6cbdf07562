#pragma once

#include <string>

#include "core/series.hpp"

namespace flood {

// Reads a rating curve: discharges in m3/s, with levels in m in place of times. Throws InputError
// rather than guess.
Series read_rating(const std::string& path);

}  // namespace flood
