#pragma once

#include "input/crest_lines.hpp"

namespace flood {

// Of lines with the same points and crests, in either direction, only the first is left.
std::vector<CrestLine> without_copies(std::vector<CrestLine> lines);

// Joins the crests of each line to those of the next, wherever just two lines end in one point
// at about one height.
// Each keeps its face. The flow over joined lines has the sign of the greater part of their length.
std::vector<std::vector<Crest>> chains_of(std::span<const CrestLine> lines,
                                          std::vector<std::vector<Crest>> crests);

}  // namespace flood
