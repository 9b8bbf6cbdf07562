#pragma once

#include "core/problem.hpp"

namespace flood {

// What each search of each of the problem's requirements finds in `cells`. Throws InputError.
std::vector<Finding> search_cells(const Problem& problem, const Window& cells);

// Both take those lists, one after another, for parts that make up the grid. They throw InputError.
void check_findings(const Problem& problem, std::span<const Finding> findings);
std::vector<std::string> remarks_on(const Problem& problem, std::span<const Finding> findings);

}  // namespace flood
