// Where one machine's time has gone in the last few seconds. See membership/holdup.hpp.
#pragma once

#include <chrono>
#include <string>

#include "protocol/messages/records.hpp"

namespace polder {

// What one thing takes of a machine.
struct Strain {
  float share = 0;  // of the time
  float cost = 0;   // of one unit, which does not grow with the amount of work. 0 if unknown
  POLDER_FIELDS(share, cost)
};

// Figures are of about this long, and of longer if the workers' supersteps are.
inline constexpr Duration kFiguresSpan = std::chrono::seconds(3);

struct MachineFigures {
  float waiting = 0;  // the share in which even its busiest worker waited for others
  Strain work;        // that worker's other time, and the seconds for a fixed sum on its cores
  Strain cells;       // a stencil's steps, and the seconds for one cell
  Strain crowding;    // a worker's wait for a core that others used, and that for a second on it
  Strain stalls;      // in which its agent did not run, twice
  Strain link;        // its rounds' way through its link, and the seconds for a round trip
  Strain disk;        // in which its disk was busy, and the seconds for a mebibyte
  float bytes_a_second = 0;  // through its link, both ways
  Duration span{};           // of the workers' figures
  POLDER_FIELDS(waiting, work, cells, crowding, stalls, link, disk, bytes_a_second, span)
};

enum class Cause : std::uint8_t { kCore, kLink, kDisk };

// Why others wait for one machine.
struct Holdup {
  std::size_t machine = 0;  // its place among those that were compared
  Cause cause{};
  bool is_slow = false;  // or else it only has more to do
  float share = 0;       // of the time, for which it keeps the others waiting
  Duration lingers{};    // for so long, figures show a single hiccup just like this
  std::string what;      // for people
  POLDER_FIELDS(cause, is_slow, share, what)
};

struct Straggler {
  Member member;
  Holdup holdup;
  POLDER_FIELDS(member, holdup)
};

}  // namespace polder
