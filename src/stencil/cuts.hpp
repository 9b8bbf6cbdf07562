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

  // Into equal areas.
  Cuts(const Grid& grid, const Teams& teams);

  // Gives each team work in proportion to its speed, and moves no cut that is nearly right.
  void follow(std::vector<Load> loads, std::span<const double> speeds);

  const Box3& box(std::size_t team) const { return boxes_[team]; }  // may be empty

  // The box, and beyond its pod's edge the cells that it needs to last so many steps there.
  Box3 with_pod_ring(std::size_t team, Index steps) const;

  const std::vector<Cut>& cuts() const { return cuts_; }
  void restore(std::vector<Cut> cuts);

 private:
  // The teams [first, end), which share a box.
  struct Branch {
    std::size_t first = 0;
    std::size_t end = 0;
    Box3 box;
  };

  Branch root() const { return {0, teams_->count(), grid_.bounds}; }
  std::size_t middle_of(const Branch& branch) const;
  std::array<Branch, 2> halves(const Branch& branch) const;
  std::size_t choose_axis(const Box3& box, const Cut& old) const;
  void place(const Branch& branch, std::vector<Load> loads, std::span<const double> speeds);
  void share_out(const Branch& branch);

  Grid grid_;
  const Teams* teams_;
  std::vector<Cut> cuts_;  // each comes before the team of its number
  std::vector<Box3> boxes_;
  std::vector<Box3> pod_boxes_;
};

}  // namespace polder::stencil
