#pragma once

#include "core/problem.hpp"

namespace flood {

// For each of the problem's requirements, `cells` if they meet it, or else an empty window.
std::vector<Window> find_witnesses(const Problem& problem, const Window& cells);

// Takes those lists, one after another, for parts that make up the grid. Throws InputError.
void require_witnesses(const Problem& problem, std::span<const Window> witnesses);

}  // namespace flood
