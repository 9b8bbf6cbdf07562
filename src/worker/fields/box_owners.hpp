// Who holds which box of a stencil's grid, as of the job's last boundary.
#pragma once

#include <map>

#include "model/boxes.hpp"
#include "model/ids.hpp"

namespace polder::worker {

class BoxOwners {
 public:
  struct Owner {
    Index rank = 0;
    Box3 box;
  };

  void update(std::span<const Owner> changed);            // an empty box ends an ownership
  std::span<const Owner> all() const { return owners_; }  // by rank
  Box3 box_of(Rank rank) const;
  Index cells() const;

  // Null if nobody has used the point's part of the grid yet, so that it is still zeros.
  const Owner* find(const Point3& point) const { return find(point, 1); }

 private:
  const Owner* find(const Point3& point, std::size_t node) const;

  std::vector<Owner> owners_;
  // A binary heap over the owners. Near ranks have near boxes, so a search visits few nodes.
  std::vector<Box3> hulls_{2};
};

}  // namespace polder::worker
