// Who owns which cells. The grid is halved again and again, between pods first, so that each pod
// and each team has one compact box.
#pragma once

#include <span>
#include <vector>

#include "model/ids.hpp"
#include "stencil/grid.hpp"
#include "stencil/teams.hpp"

namespace polder::stencil {

// Cells that each take so much work.
struct Load {
  Box3 box;
  double weight = 1;
};

class Cuts {
 public:
  struct Cut {
    std::size_t axis = 0;
    Index at = -1;  // until it is first placed

    bool operator==(const Cut&) const = default;
    POLDER_FIELDS(axis, at)
  };

  // What a save holds. Each cut comes before the team of its number.
  struct State {
    std::vector<Cut> aims;
    std::vector<Cut> cuts;
    bool swings_forward = false;  // next
    POLDER_FIELDS(aims, cuts, swings_forward)
  };

  // Into equal areas.
  Cuts(const Grid& grid, const Teams& teams);

  // Aims at work in proportion to each team's speed, but leaves alone an aim that is nearly right.
  void aim(std::vector<Load> loads, std::span<const double> speeds);

  // Moves every cut by at least `distance`, so that it swings about its aim. All go the same way,
  // unless they are far from their aims.
  void swing(Index distance);

  const Box3& box(std::size_t team) const { return boxes_[team]; }  // may be empty

  // The same boxes, for teams that have these captains and more. Only `box` works on the result.
  Cuts among(const Teams& more) const;

  const State& state() const { return state_; }
  void restore(State state);

 private:
  // The teams [first, end), which share a box.
  struct Branch {
    std::size_t first = 0;
    std::size_t end = 0;
    Box3 box;
  };

  using Profiles = std::array<std::vector<double>, 3>;  // of the work along each axis

  Branch root() const { return {0, teams_->count(), grid_.bounds}; }
  std::size_t middle_of(const Branch& branch) const;
  std::array<Branch, 2> halves(const Branch& branch, std::span<const Cut> cuts) const;
  std::size_t choose_axis(const Profiles& profiles, const Cut& old) const;
  void place(const Branch& branch, std::vector<Load> loads, std::span<const double> speeds);
  void share_out(const Branch& branch);

  Grid grid_;
  const Teams* teams_;
  State state_;
  std::vector<Box3> boxes_;
};

}  // namespace polder::stencil
