// The stairs of two levees that are less than 1.4 cells apart can meet, and close the channel
// between them. So what a narrow channel joins in the drawing, the cells along it must join too,
// from about the same level on (journal/flood-weirs-and-breaches.md).
#pragma once

#include "input/places.hpp"

namespace flood {

// `drawn` are the problem's levees before they went round the cells that gates have `taken`.
// `places` are their sections.
Requirement channels_stay_open(std::vector<Levee> drawn, std::vector<Window> taken,
                               const Problem& problem, std::vector<Site> sites,
                               const Terrain& terrain, std::vector<std::string> places);

}  // namespace flood
