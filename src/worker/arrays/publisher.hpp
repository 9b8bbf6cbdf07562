// Shows pod-mates this worker's open arrays as they were at the pod's last boundary.
//
// A tile keeps those values anyway until the next boundary has passed, unless it is changed in
// place. So it is copied only once somebody asks. If it then proves to be dense, it moves into a
// window, and is read where it is. See journal/publishing-on-demand.md and journal/windows.md.
// Of an array that is open on demand, it gives only the cells that are asked for.
#pragma once

#include "model/window.hpp"
#include "worker/arrays/catalog.hpp"
#include "worker/connection/agent_connection.hpp"

namespace polder::worker {

class Publisher {
 public:
  Publisher(AgentConnection& agent, Catalog& catalog, core::ReadKinds read_kinds);

  // One of these follows each round of the pod. No view may be open for the first.
  void offer(Round round);  // the tiles have their values of it, and keep them until withdraw()
  void leave_to_agent(Round round);  // it was published with the round

  void reveal_popular();  // once the boundary is known to end with that round
  void withdraw();        // all have sent the next round, so nobody reads this one

  void prepare_update(core::ArrayId array);  // before a tile is changed in place
  void reveal_all();                         // before a snapshot is taken of newer values
  void prepare_relayout(std::span<const Relayout> changes);

 private:
  struct Interest {
    const std::byte* offered = nullptr;  // the buffer that has the values, until they are copied
    std::optional<Window> window;
    bool wants_window = false;
    Round demanded{};
    Round eager_until{};  // reveal it unasked, so that readers do not wait for this worker's step
    std::uint64_t eager_rounds = 0;
  };

  void note(const to_worker::Demand& demand);
  void answer_waiting();
  void reveal_if(const auto& is_wanted);
  void open_window(core::ArrayId array, Interest& interest);
  void show_windows(Round round);

  AgentConnection& agent_;
  Catalog& catalog_;
  core::ReadKinds read_kinds_;  // no other array is offered
  Round offered_{};
  std::vector<to_worker::Demand> waiting_;  // for cells, of a round that is yet to be offered
  std::map<core::ArrayId, Interest> arrays_;
};

}  // namespace polder::worker
