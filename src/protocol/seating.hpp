// How ranks are cut into seats. It depends on the shape and the machine count alone, so it holds
// for a whole run, whichever machines come and go.
#pragma once

#include "model/shape.hpp"

namespace polder {

class Seating {
 public:
  Seating(Shape shape, std::size_t machines);

  // A pod with more machines than ranks has fewer seats than machines. The rest only hold copies.
  std::size_t machine_count(Pod pod) const;

  Range<Pod> pods() const { return {Pod{0}, pod_count_}; }
  Range<Seat> seats() const { return {Seat{0}, seat_count_}; }
  Range<Seat> seats(Pod pod) const;
  Range<Seat> group(Level level, Seat member) const;
  Range<Rank> ranks(Seat seat) const;
  std::vector<Rank> first_ranks() const;  // of all seats

  Pod pod_of(Seat seat) const;
  Seat seat_of(Rank rank) const;

 private:
  Seat first_seat(Pod pod) const;

  Shape shape_;
  std::size_t pod_count_ = shape_.pod_count();
  std::size_t machines_;
  std::size_t seat_count_;
};

}  // namespace polder
