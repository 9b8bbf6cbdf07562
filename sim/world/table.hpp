// A seat's table on virtual time.
#pragma once

#include <memory>

#include "protocol/rounds/table_agent_side.hpp"

namespace polder::sim {

class Agent;
class Worker;

class SeatTable {
 public:
  // A worker's view, or without one the agent's.
  class View : public Table {
   public:
    View(SeatTable& table, Worker* worker) : Table(table.memory_), table_(table), worker_(worker) {}

    void await(Counter& counter, const Condition& is_done) override;
    void wake(Counter& counter) override;
    void ring() override;

   private:
    SeatTable& table_;
    Worker* worker_;
  };

  SeatTable(Agent& agent, Range<Rank> ranks, TableAgentSide::Listener listener);
  SeatTable(const SeatTable&) = delete;
  SeatTable& operator=(const SeatTable&) = delete;
  ~SeatTable();

  TableAgentSide& agent_side() { return agent_side_; }

 private:
  Agent& agent_;
  std::span<std::byte> memory_;
  View view_{*this, nullptr};
  TableAgentSide agent_side_;
  std::vector<std::pair<const Table::Counter*, std::weak_ptr<Worker>>> sleepers_;
};

}  // namespace polder::sim
