#pragma once

#include <optional>

#include "world/clock.hpp"

namespace polder::sim {

// How slow and unreliable the world is between faults. Each duration is the most that it takes.
struct Weather {
  Duration step_lane = 500us;
  Duration bulk_lane = 5ms;
  Duration disk = 10ms;
  Duration store = 3ms;
  Duration worker_start = 20ms;
  Duration round = 5ms;    // of a worker's computing before each round
  Duration message_cpu{};  // exactly, of a machine's one core, to send a message or to receive one
  Duration wake{};         // added to a first message, and to one after half a minute of rest
  std::optional<Pod> slow_pod;  // computes 100 times slower

  std::uint64_t loss_percent = 0;
  std::uint64_t duplicate_percent = 0;
  std::uint64_t reorder_percent = 0;
  std::uint64_t truncate_percent = 0;
  std::uint64_t store_mishap_percent = 0;  // lost requests and answers, late and repeated news
};

}  // namespace polder::sim
