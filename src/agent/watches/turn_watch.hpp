// Notes the agent's longest turns in its history, so that a silence can be traced to its cause.
#pragma once

#include <fmt/core.h>

#include "protocol/io.hpp"
#include "protocol/store/store_letters.hpp"
#include "protocol/timer.hpp"

namespace polder {

class TurnWatch {
 public:
  // It notes each turn that is later than any before, and all that are later than `always_after`.
  explicit TurnWatch(Duration always_after) : always_after_(always_after) {}

  void count(const Frame& frame) {  // that is sent or received
    ++traffic_.letters;
    traffic_.store_letters += store::is_store_letter(frame) ? 1 : 0;
    traffic_.bytes +=
        std::ssize(frame.header) + static_cast<std::int64_t>(size_of(frame.attachments));
  }

  // `cpu` is the thread's so far. If little of it went into a late turn, the agent had no core.
  std::optional<effect::Note> begin_turn(Duration late, Duration cpu) {
    const Duration used = cpu - std::exchange(cpu_, cpu);
    const Traffic traffic = std::exchange(traffic_, {});
    if (late <= std::min(latest_, always_after_)) return std::nullopt;
    latest_ = std::max(latest_, late);
    return effect::Note{"late",
                        fmt::format("its turn came {} ms late, after {} ms of the agent's own work",
                                    late / 1ms, used / 1ms),
                        std::nullopt,
                        {{"late_ms", late / 1ms},
                         {"cpu_ms", used / 1ms},
                         {"letters", traffic.letters},
                         {"store_letters", traffic.store_letters},
                         {"bytes", traffic.bytes}}};
  }

 private:
  struct Traffic {
    std::int64_t letters = 0;
    std::int64_t store_letters = 0;
    std::int64_t bytes = 0;
  };

  Traffic traffic_;  // since the last turn
  Duration always_after_;
  Duration latest_ = kHeartbeat;
  Duration cpu_{};
};

}  // namespace polder
