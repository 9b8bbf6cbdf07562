// When a member reports to its leader, in one view.
#pragma once

#include "protocol/membership/ring.hpp"

namespace polder {

class ReportTimer {
 public:
  ReportTimer(const Context& context, Pod pod, const Ring& ring);

  // Call it on every turn. `is_pressed` is of this machine's log, and `is_any_log_full` of the
  // job's.
  bool is_due(bool has_news, bool is_pressed, bool is_any_log_full);

  // Counts the reports that were due by the clock alone, from 1. Outside a ring it stays 0.
  std::uint64_t beats() const { return beats_; }

 private:
  const Context& context_;
  MachineId leader_;
  Duration gap_;
  std::uint64_t beats_;
  bool is_called_ = false;
  Throttle beating_;
  Throttle hurrying_;
};

}  // namespace polder
