// The values that are under way from one cell to another.
//
// A value starts at its source, moves toward its target by the reach in each step, and waits there
// until it is heard. So it stays among the cells from which its hearer follows, and every order of
// steps that is right for the cells is right for it. It belongs to the team that holds its place.
//
// A value is named by its birth: the steps from the storage's present until it has been set.
#pragma once

#include "stencil/zones.hpp"

namespace polder::stencil {

// In a leg, from the team that begins with `box` to the one that ends with `next`.
struct Passage {
  Zones zones;
  Box3 box;
  Box3 next;
  Index steps_ahead = 0;  // of the present, at its start
};

class DelayLine {
 public:
  DelayLine(const Point3& source, const Point3& target, Index delay, Index reach,
            std::size_t element_bytes);

  const Box3& path() const { return path_; }  // covers both ends

  // Makes room for births up to `latest`, and keeps the values that it has.
  void hold(Index latest);
  void release() { ring_ = std::vector<std::byte>(); }
  void pass(Index steps) { oldest_ = (oldest_ + steps) % slots(); }

  std::span<std::byte> born(Index birth);
  std::span<std::byte> heard_in(Index step) { return born(step + 1 - delay_); }

  // Of the values that the one team has once its rim is stepped, and that the other needs.
  std::vector<Index> births_in(const Passage& passage) const;

 private:
  Index slots() const { return static_cast<Index>(ring_.size() / element_bytes_); }
  Point3 place_at(Index age) const;

  Point3 source_;
  Point3 target_;
  Box3 path_;
  Index delay_;
  Index reach_;
  std::size_t element_bytes_;
  std::vector<std::byte> ring_;
  Index oldest_ = 0;  // the slot of the value that is heard in the present step
};

}  // namespace polder::stencil
