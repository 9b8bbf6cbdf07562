// A leader's part in keeping observed values, for one view: it rules on which machine has each
// seat's log, and sees to it that all machines know whether the program observes.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// The ruling's sources, once every seated machine has testified. None if a seat's log may be lost.
std::optional<std::map<Seat, MachineId>> find_logs(
    const std::map<MachineId, LogTestimony>& testimonies, const std::vector<Member>& seated,
    Range<Seat> seats);

// How often a testimony or a ruling is repeated.
Duration testimony_gap(const PodView& view);

class LogArbiter {
 public:
  LogArbiter(Context& context, Pod pod);

  void receive(const Contact& from, LogTestimony testimony);
  void think();
  bool has_lost_a_source() const;  // a former member, whom nobody watches, has fallen silent

 private:
  bool has_heard_all() const;
  bool knows(const Member& machine) const;
  Duration patience() const;  // for a log that no testimony has
  void rule();
  void tell(const Contact& to);

  Context& context_;
  Pod pod_;
  PodView view_;
  std::map<MachineId, LogTestimony> testimonies_;
  std::optional<LogRuling> ruling_;
  ConditionTimer searching_;
  Throttle reminding_;
};

}  // namespace polder
