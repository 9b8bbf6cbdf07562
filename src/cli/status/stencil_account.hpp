// Where each machine's time went, in a job that steps a stencil.
#pragma once

#include "agent/output/report.hpp"

namespace polder {

class StencilAccount {
 public:
  // Passes over a machine that holds no cells.
  void observe(const AgentReport& report);

  bool empty() const { return machines_.empty(); }

  // A row for each machine, or for the median and the slowest of many.
  std::string table(Duration elapsed) const;

 private:
  struct Machine {
    std::string name;
    TimeSpent spent;
    std::uint32_t cell_holders = 0;
    Duration agent_cpu{};
    std::uint64_t bytes_sent = 0;
  };

  struct Row;
  static Row row_of(const Machine& machine, Duration elapsed);

  std::map<MachineId, Machine> machines_;
};

}  // namespace polder
