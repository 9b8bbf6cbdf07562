#pragma once

#include "core/problem.hpp"
#include "input/terrain.hpp"

namespace flood {

// In m. Lines that are so near are meant to meet.
double widest_miss(double cell_size);

// The last segments of the lines that no other goes on from. Each runs towards its end. They come
// in the order of those ends' rows.
std::vector<Segment> free_ends(const Problem& problem);

// As Problem has them: the narrow gaps between two ends of levees that face each other.
std::vector<Crest> openings_between_levees(const Problem& problem);

// One for each that is narrower than a cell, and so may be a slip that no map shows.
std::vector<std::string> notices_of_openings(const Problem& problem, const Placement& map);

}  // namespace flood
