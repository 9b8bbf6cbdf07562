// What passes between the two ends of a connection to another host:
//
//   launcher -> stand-in -> [trunk -> hub] -> ssh or srun -> relay -> agent
//   launcher -> stand-in -> Slurm trunk -> porter -> relay -> agent
//
// The stand-in looks like a local agent to `polder status`, `stop` and `drain`. The agent writes
// only to its own disk, so it needs neither of them once it has started.
#pragma once

#include <variant>

#include "agent/output/report.hpp"
#include "cli/remote/lines/line_messages.hpp"
#include "cli/remote/results/result_messages.hpp"
#include "cli/remote/transport/order.hpp"

namespace polder::remote {

// To the relay, after the order: for the agent, or with SIGKILL for all its processes.
struct Signal {
  int number = 0;
  POLDER_FIELDS(number)
};

// To the relay, for Ended.
struct Farewell {
  POLDER_NO_FIELDS
};

using Request = std::variant<Signal, StackRequest, Delivery, Farewell, ResultsOrder>;

// From the relay, before the agent starts, so that none can run unknown to its stand-in.
struct Placed {
  std::string disk;
  ResultsGreeting results;
  POLDER_FIELDS(disk, results)
};

// An AgentReport, as its file holds it.
struct Report {
  std::string content;
  POLDER_FIELDS(content)
};

// The last: the agent is gone, and all that it wrote has been passed on.
struct Ended {
  std::string complaint;    // if it could not be started
  std::string left_behind;  // why some file has no receipt
  POLDER_FIELDS(complaint, left_behind)
};

using News = std::variant<Placed, Lines, Report, Ended, ResultsNews>;

}  // namespace polder::remote
