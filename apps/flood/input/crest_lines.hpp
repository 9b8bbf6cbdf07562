#pragma once

#include "input/projection.hpp"
#include "input/section.hpp"

namespace flood {

// A levee as it is drawn, on the terrain's map.
struct CrestLine {
  MapPoints points;
  std::vector<double> crests;  // m at each point
  std::string place;           // in its file
};

// Whether its crest is a series. Its line then stands as high as any can.
inline bool is_gate(const Section& section) {
  return section.has("points") && section.names_file("crest");
}

// From a section's `points` or `file`, and its `crest`. Throws InputError.
std::vector<CrestLine> crest_lines(const Section& section, const Terrain& terrain,
                                   Fingerprint& fingerprint,
                                   std::vector<Requirement>& requirements);

}  // namespace flood
