// Python finds a module by searching for it, so another version of it may have another path.
#pragma once

#include <vector>

#include "agent/inputs/ledger.hpp"

namespace polder::inputs {

// A digest of what decides the search today: the program's path, PYTHONPATH, and where the links
// to its scripts lead.
std::uint64_t search_path_of(const std::vector<std::string>& program);

// The script or native module in the ledger that `name`, which is not, would be imported in place
// of.
std::optional<std::string> find_shadowed(const Ledger& ledger, const std::string& name,
                                         const Record& record);

}  // namespace polder::inputs
