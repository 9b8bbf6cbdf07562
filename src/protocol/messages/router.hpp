// Chooses the way for the small letters of open rounds and reads between pods (journal/routing.md).
//
// A machine that deals with few seats sends to them directly. One that scatters its traffic sends
// it through relays. The seats of a group stand in a square grid, and a letter goes along its
// sender's row, and then down its receiver's column. So a machine has links to 2√N others.
//
// A relay keeps nothing and decides nothing. What it loses is asked for again, as with any frame,
// and while it is silent letters take the other corner. A reply goes back the way its question
// came.
#pragma once

#include <array>
#include <set>

#include "protocol/messages/letter.hpp"
#include "protocol/timer.hpp"

namespace polder {

struct Context;

// The seats at which a letter can turn: in its sender's row, or else in its sender's column.
std::array<Seat, 2> corners_between(Range<Seat> group, Seat from, Seat to);

// How long a letter may wait for others at each hop.
Duration bundle_beat(const Seating& seating);

class Router {
 public:
  explicit Router(Context& context);

  bool is_wide(std::size_t seats) const { return seats > most_direct_; }

  Duration patience() const;  // with a way that brings no answer

  // Call it for all the seats of a round or a read, before the first is routed.
  void note_traffic(Seat seat);

  // `machine` fills the seat `to`, or stands in for it. A relay may speak and yet pass nothing on,
  // so whoever cannot wait for that to show tries the other corner too, and the two in turn. Those
  // tries go direct if both relays are silent.
  enum class Corner : std::uint8_t { kUsual, kOther, kUsualAgain };
  Contact route(Seat from, Seat to, const Member& machine, Corner corner = Corner::kUsual);

 private:
  std::vector<Endpoint> first_hops(Seat from, Seat to, const Member& machine);

  Context& context_;
  std::size_t most_direct_;
  std::set<Seat> recent_;
  Throttle forgetting_;
  Time scatters_until_;
};

}  // namespace polder
