// Shows pod-mates this worker's open arrays as they were at the pod's last boundary.
//
// A tile keeps those values anyway until the next boundary has passed, unless it is changed in
// place. So it is copied only once somebody asks. See journal/publishing-on-demand.md.
#pragma once

#include "worker/arrays/catalog.hpp"
#include "worker/connection/agent_connection.hpp"

namespace polder::worker {

class Publisher {
 public:
  Publisher(AgentConnection& agent, Catalog& catalog);

  // The tiles have their values of this round, and keep them until withdraw().
  void offer(Round round);
  void reveal_popular();  // once the boundary is known to end with that round
  void withdraw();        // all have sent the next round, so nobody reads this one

  // Before a tile is changed in place, or a snapshot is taken of newer values.
  void reveal(core::ArrayId array);
  void reveal_all();

 private:
  struct Interest {
    const std::byte* unrevealed = nullptr;  // the buffer that holds the offered values
    Round demanded{};
    Round eager_until{};  // reveal it unasked, so that readers do not wait for this worker's step
    std::uint64_t eager_rounds = 0;
  };

  void note(const to_worker::Demand& demand);
  void reveal_if(const auto& is_wanted);

  AgentConnection& agent_;
  Catalog& catalog_;
  Round offered_{};
  std::map<core::ArrayId, Interest> arrays_;
};

}  // namespace polder::worker
