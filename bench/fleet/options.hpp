// What the fleet model plays. Times are in seconds, and work is in steps of an ordinary cell. The
// defaults are from a run of `coast` on 448 real machines.
#pragma once

#include <cstdint>
#include <optional>

#include "polder/geometry.hpp"

namespace bench::fleet {

using polder::Index;

struct Options {
  std::uint64_t seed = 1;
  int machines = 448;
  int pod = 7;    // machines
  int ranks = 9;  // on each
  Index cells = 34'000;
  Index steps = 1600;
  Index reach = 9;
  Index period = 512;
  bool reviews = false;  // or else each period is an advance
  bool gives_cost = true;
  bool gives_reach_map = true;
  std::optional<Index> exchange_every;

  bool is_wet = false;
  double sea_cost = 2.1;
  double deep_cost = 6;
  double guessed_sea_cost = 2.1;  // these two by the rules
  double guessed_deep_cost = 7;
  double drift = 0.3;  // of the showers, in cells a step

  double fastest_ns = 4;
  double slowest_ns = 6;
  double laggards = 0.03;  // the share of machines that take twice as long again
  double slowdown = 1.2;   // for half of the time
  double spell = 2;
  double pauses = 1.14;  // a second, among all machines

  double latency = 0.002;
  double collective = 0.03;
  double halo_ns = 100;         // more for a moving cell that is sent, at each end
  double resting_halo_ns = 30;  // for any cell that is sent
  double move_ns = 200;         // for a cell that a machine comes to hold, with its constants
  double keep_ns = 30;
  double save = 0.1;
  double save_every = 7;

  int crashes = 0;
  double gap = 60;
  bool in_every_pod = false;
  double restart = 2.2;  // from a crash until its replay begins
};

}  // namespace bench::fleet
