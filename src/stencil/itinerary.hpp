// All that a team knows of who holds which cells in one leg.
#pragma once

#include "model/ids.hpp"
#include "stencil/grid.hpp"

namespace polder::stencil {

// The box with which the worker of that rank, or the group of its planner, begins and ends the leg.
struct Move {
  int rank = 0;
  Box3 box;
  Box3 next;
  POLDER_FIELDS(rank, box.begin.at, box.end.at, next.begin.at, next.end.at)
};

struct Itinerary {
  Move own;
  std::vector<Move> partners;  // all with whom it may trade cells, by rank
  Index swing = 0;             // how far the next cuts are beyond their aims
  POLDER_FIELDS(own, partners, swing)
};

// The rules of one advance may reach so far, whatever the stencil's own reach.
inline constexpr Index kMostReachOfRules = 32;

// For a leg in which no change travels further than that, or `stride`. Partners find each other.
inline Itinerary itinerary_among(const Grid& grid, Index stride, const Move& own,
                                 std::span<const Move> others) {
  Itinerary itinerary{own};
  const Box3 reached = grid.around(own.box, std::max(stride, kMostReachOfRules));
  const Box3 needed = grid.around(own.next, std::max(stride, kMostReachOfRules));
  const auto meets = [&](const Box3& box, const Box3& target) {
    return !(grid.is_periodic() ? grid.shifts_onto(box, target).empty()
                                : intersection(box, target).empty());
  };
  std::ranges::copy_if(others, std::back_inserter(itinerary.partners), [&](const Move& other) {
    return other.rank != own.rank && (meets(other.box, needed) || meets(other.next, reached));
  });
  std::ranges::sort(itinerary.partners, {}, &Move::rank);
  return itinerary;
}

}  // namespace polder::stencil
