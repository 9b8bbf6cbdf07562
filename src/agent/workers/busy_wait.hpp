// Waking an idle core takes longer than all that the agent does in a round. So while all of its
// workers wait, the agent polls on a core that they have left.
#pragma once

#include <asio/io_context.hpp>

#include "agent/workers/workers.hpp"

namespace polder {

class BusyWait {
 public:
  BusyWait(asio::io_context& loop, Workers& workers) : loop_(loop), workers_(workers) {}

  void begin();  // when a worker rings. It ends by itself

 private:
  void poll();

  asio::io_context& loop_;
  Workers& workers_;
  bool is_polling_ = false;
  Time rung_;
  Time awake_until_;
};

}  // namespace polder
