#include "protocol/seating.hpp"

#include <algorithm>

namespace polder {
namespace {

// Where part `part` starts, when `total` things are cut into `parts` nearly equal runs.
std::size_t start_of(std::size_t part, std::size_t parts, std::size_t total) {
  return (part * total + parts - 1) / parts;
}

std::size_t part_holding(std::size_t thing, std::size_t parts, std::size_t total) {
  return thing * parts / total;
}

}  // namespace

Seating::Seating(Shape shape, std::size_t machines)
    : shape_(std::move(shape)),
      machines_(machines),
      seat_count_(std::min(machines, shape_.rank_count())) {}

std::size_t Seating::machine_count(Pod pod) const {
  return start_of(index(pod) + 1, pod_count_, machines_) -
         start_of(index(pod), pod_count_, machines_);
}

Seat Seating::first_seat(Pod pod) const {
  return static_cast<Seat>(start_of(index(pod), pod_count_, seat_count_));
}

Range<Seat> Seating::seats(Pod pod) const {
  return {first_seat(pod), index(first_seat(pod + 1)) - index(first_seat(pod))};
}

Range<Seat> Seating::group(Level level, Seat member) const {
  const Range<Pod> pods = shape_.pods(level, pod_of(member));
  const Seat first = first_seat(pods.first);
  return {first, index(first_seat(pods.first + pods.count)) - index(first)};
}

Range<Rank> Seating::ranks(Seat seat) const {
  const Pod pod = pod_of(seat);
  const Range<Seat> mates = seats(pod);
  const std::size_t size = shape_.sizes.back();
  const std::size_t first = start_of(mates.offset(seat), mates.count, size);
  const std::size_t end = start_of(mates.offset(seat) + 1, mates.count, size);
  return {static_cast<Rank>(index(pod) * size + first), end - first};
}

std::vector<Rank> Seating::first_ranks() const {
  std::vector<Rank> firsts;
  for (const Seat seat : seats()) firsts.push_back(ranks(seat).first);
  return firsts;
}

Pod Seating::pod_of(Seat seat) const {
  return static_cast<Pod>(part_holding(index(seat), pod_count_, seat_count_));
}

Seat Seating::seat_of(Rank rank) const {
  const Range<Seat> mates = seats(shape_.pod_of(rank));
  const std::size_t size = shape_.sizes.back();
  return mates.first + part_holding(index(rank) % size, mates.count, size);
}

}  // namespace polder
