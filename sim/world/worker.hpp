#pragma once

#include <boost/context/fiber.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "model/worker_messages.hpp"
#include "world/clock.hpp"
#include "world/host.hpp"
#include "world/table.hpp"

namespace polder::sim {

class Agent;

// A worker's `main`.
using WorkerMain = std::function<void(Port&)>;

// A worker process, as a fiber. Destroying it unwinds the fiber's stack.
class Worker : public Port, public std::enable_shared_from_this<Worker> {
 public:
  Worker(Agent& agent, Rank rank, std::shared_ptr<SeatTable> table)
      : agent_(agent), rank_(rank), table_(std::move(table)) {}

  ~Worker() override;

  void start();
  void tell(ToWorker message);
  TableAgentSide& agent_side() { return table_->agent_side(); }

  // On its own fiber.
  void suffer(Ailment ailment);
  void compute();
  void sleep();
  // On any other, after sleep().
  void wake();

  std::shared_ptr<Buffer> allocate(std::size_t size) override { return heap().allocate(size); }
  Table* table() override { return &view_; }
  void send(FromWorker message) override;
  ToWorker receive() override;

 private:
  void run();
  void wake_after(Duration delay);

  Agent& agent_;
  Rank rank_;
  std::shared_ptr<SeatTable> table_;
  SeatTable::View view_{*table_, this};
  std::deque<ToWorker> inbox_;
  bool awaits_message_ = false;
  boost::context::stack_context stack_;
  boost::context::fiber scheduler_;
  boost::context::fiber fiber_;
};

}  // namespace polder::sim
