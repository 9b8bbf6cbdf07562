// Which seats of a group deal with which in its barrier. See journal/barrier-by-pods.md.
//
// The seats at the top exchange subtotals directly, so a small group needs one hop. The others hang
// below them. A larger group of several pods follows the pods: each pod hangs below one of its own
// seats, its head, and only heads deal with other pods.
#pragma once

#include <ranges>

#include "protocol/seating.hpp"
#include "protocol/settings.hpp"

namespace polder {

class BarrierTree {
 public:
  BarrierTree(const Seating& seating, Range<Seat> group, BarrierShape shape);

  std::vector<Seat> top() const;
  std::optional<Seat> parent(Seat seat) const;
  std::vector<Seat> children(Seat seat) const;
  bool is_within(Seat seat, Seat branch) const;

 private:
  using Places = std::ranges::iota_view<std::size_t, std::size_t>;

  // Numbered places, filled level by level.
  struct Heap {
    std::optional<std::size_t> parent(std::size_t place) const;
    Places children(std::size_t place) const;

    std::size_t count = 0;
    BarrierShape shape;
  };

  // A limb is a pod, or a single seat if the tree does not follow the pods.
  std::size_t limb_of(Seat seat) const;
  Range<Seat> seats_of(std::size_t limb) const;
  Seat head_of(std::size_t limb) const;
  Heap heap_in(Range<Seat> seats) const;

  const Seating& seating_;
  Range<Seat> group_;
  BarrierShape shape_;
  Range<Pod> pods_;
  bool follows_pods_;
  Heap limbs_;
};

}  // namespace polder
