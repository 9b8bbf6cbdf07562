// Which faces a drawn line takes.
#pragma once

#include <map>
#include <span>

#include "core/structure_plans.hpp"

namespace flood {

bool is_within(const CellFace& face, const Window& grid);

CellFace face_between(const Window& one, const Window& other);

// The cells that a segment passes, in their order. Each shares a face with the next.
std::vector<Window> cells_along(const Segment& way);

// A stair's faces share the segment's whole length: each has the part between its two corners, and
// the outermost have what lies beyond those. A segment that has no face gives one crest with none.
std::vector<Crest> crests_along(const Segment& line, double first_height, double last_height,
                                double datum, const Window& grid);

// Crests by the corners at which their faces end. They must outlive it.
class CrestsByCorner {
 public:
  void add(std::span<const Crest> crests);

  // Those of the nearest corner.
  std::span<const Crest* const> around(const GridPoint& point) const;
  // A line with no face lies round one corner, and shares the nearest of the faces that end there.
  const Crest* host_of(const Crest& loose) const;
  // Whether one is drawn past the point, within half a cell.
  bool covers(const GridPoint& point) const;

 private:
  std::map<std::pair<Index, Index>, std::vector<const Crest*>> crests_;
};

}  // namespace flood
