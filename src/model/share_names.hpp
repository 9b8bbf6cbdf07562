// How a footprint under `polder check` names a worker's share of a job array. The digests of all
// workers' shares add up to one that depends only on the array's values, and not on its tiles.
#pragma once

#include <string_view>

namespace polder {

// Set in the runs whose arrays are compared between shapes.
inline constexpr const char* kCheckSharesVariable = "POLDER_CHECK_SHARES";

inline constexpr std::string_view kShareOf = "share of ";
// Ends the name if the array has halos that have stood still in an inner loop.
inline constexpr std::string_view kWithFrozenHalos = ", with frozen halos";

}  // namespace polder
