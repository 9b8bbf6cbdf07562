#pragma once

#include <vector>

#include "core/problem.hpp"

namespace flood {

// The same flood on cells that are `spacing` times as wide, with a time step that it chooses
// itself. Each cell reads one of the cells that it stands for, when it is asked.
Problem miniature(const Problem& problem, Index spacing);

// Every field's value in one of `shares` equal runs of the cells, taken row by row.
std::vector<float> read_share(Problem problem, int share, int shares);

// The problem, with fields that look their values up in all shares, one after another.
Problem with_shares(Problem problem, std::vector<float> values);

}  // namespace flood
