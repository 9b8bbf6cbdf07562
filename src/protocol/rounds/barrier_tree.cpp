#include "protocol/rounds/barrier_tree.hpp"

#include <algorithm>

namespace polder {
namespace {

// A head has three kinds of link: at the top, to other heads, and in its pod. So it has fewer of
// each than a seat has in the barrier of one pod.
constexpr std::size_t kLinksOfAKind = 8;

// Places count from the middle of a pod, since its officers sit at one end and keepers at the
// other.
Seat seat_at(Range<Seat> seats, std::size_t place) {
  return seats.first + (place + seats.count / 2) % seats.count;
}

std::size_t place_of(Range<Seat> seats, Seat seat) {
  return (seats.offset(seat) + seats.count - seats.count / 2) % seats.count;
}

Range<Pod> pods_of(const Seating& seating, Range<Seat> group) {
  const Pod first = seating.pod_of(group.first);
  return {first, index(seating.pod_of(group.first + (group.count - 1))) - index(first) + 1};
}

}  // namespace

std::optional<std::size_t> BarrierTree::Heap::parent(std::size_t place) const {
  if (place < shape.top_seats) return std::nullopt;
  return (place - shape.top_seats) / shape.fan_out;
}

BarrierTree::Places BarrierTree::Heap::children(std::size_t place) const {
  const std::size_t first = std::min(shape.top_seats + place * shape.fan_out, count);
  return Places(first, std::min(first + shape.fan_out, count));
}

BarrierTree::BarrierTree(const Seating& seating, Range<Seat> group, BarrierShape shape)
    : seating_(seating),
      group_(group),
      shape_(shape),
      pods_(pods_of(seating, group)),
      follows_pods_(pods_.count > 1 && group.count > std::max(shape.top_seats, pods_.count)),
      limbs_{follows_pods_ ? pods_.count : group.count, shape} {
  if (follows_pods_ && pods_.count > shape.top_seats) {
    limbs_.shape = {std::min(shape.top_seats, kLinksOfAKind),
                    std::min(shape.fan_out, kLinksOfAKind)};
  }
}

std::size_t BarrierTree::limb_of(Seat seat) const {
  return follows_pods_ ? pods_.offset(seating_.pod_of(seat)) : group_.offset(seat);
}

Range<Seat> BarrierTree::seats_of(std::size_t limb) const {
  return follows_pods_ ? seating_.seats(pods_.first + limb) : Range<Seat>{group_.first + limb, 1};
}

Seat BarrierTree::head_of(std::size_t limb) const { return seat_at(seats_of(limb), 0); }

BarrierTree::Heap BarrierTree::heap_in(Range<Seat> seats) const {
  const bool needs_one_hop = seats.count <= shape_.fan_out + 1;
  return {seats.count,
          {1, needs_one_hop ? shape_.fan_out : std::min(shape_.fan_out, kLinksOfAKind)}};
}

std::vector<Seat> BarrierTree::top() const {
  std::vector<Seat> top(std::min(limbs_.shape.top_seats, limbs_.count));
  for (std::size_t limb = 0; limb < top.size(); ++limb) top[limb] = head_of(limb);
  return top;
}

std::optional<Seat> BarrierTree::parent(Seat seat) const {
  const std::size_t limb = limb_of(seat);
  const Range<Seat> seats = seats_of(limb);
  if (const auto place = heap_in(seats).parent(place_of(seats, seat)))
    return seat_at(seats, *place);
  const std::optional<std::size_t> above = limbs_.parent(limb);
  return above ? std::optional(head_of(*above)) : std::nullopt;
}

// Other pods come first, as a total has further to go there.
std::vector<Seat> BarrierTree::children(Seat seat) const {
  const std::size_t limb = limb_of(seat);
  const Range<Seat> seats = seats_of(limb);
  std::vector<Seat> children;
  if (seat == head_of(limb)) {
    for (const std::size_t below : limbs_.children(limb)) children.push_back(head_of(below));
  }
  for (const std::size_t place : heap_in(seats).children(place_of(seats, seat)))
    children.push_back(seat_at(seats, place));
  return children;
}

bool BarrierTree::is_within(Seat seat, Seat branch) const {
  std::optional<Seat> above = seat;
  while (above && above != branch) above = parent(*above);
  return above.has_value();
}

}  // namespace polder
