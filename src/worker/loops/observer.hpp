// Gives a program the values that it cannot compute again: afresh at first, and as they were in a
// replay.
#pragma once

#include "polder/core.hpp"
#include "worker/connection/agent_connection.hpp"

namespace polder::worker {

class Observer {
 public:
  // Derived values, as from_worker::Observed has it, are a sequence of their own.
  explicit Observer(AgentConnection& agent, bool derives = false)
      : agent_(agent), derives_(derives), earlier_(agent.take_observed(derives)) {}

  // The bytes are good until the next call. Throws UsageError.
  Bytes observe(const Position& position, const core::Observation& look);
  // What the next call would hand back, here or at a later position.
  std::optional<std::vector<std::byte>> next(const Position& position);
  std::optional<std::vector<std::byte>> last() const;

 private:
  void skip_to(std::uint64_t ordinal);

  AgentConnection& agent_;
  bool derives_;
  std::vector<from_worker::Observed> earlier_;
  std::size_t next_ = 0;
  bool has_observed_ = false;
  std::vector<std::byte> value_;
};

}  // namespace polder::worker
