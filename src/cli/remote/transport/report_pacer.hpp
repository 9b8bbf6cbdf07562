// Which of its agent's reports a relay passes on. The launching machine hears of every agent, so a
// member of a pod leaves the news of the job to its leader, and sends mere figures less often.
#pragma once

#include "agent/output/report.hpp"

namespace polder::remote {

class ReportPacer {
 public:
  // What to send of the agent's newest report, if it is time for that.
  std::optional<AgentReport> pick(AgentReport report, Time now);

 private:
  AgentReport last_;
  Time figures_due_;
};

}  // namespace polder::remote
