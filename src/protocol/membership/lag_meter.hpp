// Finds the member of a pod that stalls again and again, or whose link is far slower than the
// others', or else that the leader itself has fallen behind. It needs no messages but the reports
// and orders that flow anyway.
#pragma once

#include "protocol/context.hpp"

namespace polder {

struct Laggard {
  Member member;
  std::string reason;
  bool is_for_its_office = false;
};

// Lives for one view, on the leader.
class LagMeter {
 public:
  LagMeter(const Context& context, const std::vector<Member>& machines);

  void note(MachineId from, const Report& report);

  // One that has lagged for several seconds. Call it on every turn.
  const std::optional<Laggard>& look();

 private:
  // Over one second.
  struct Reading {
    Duration paused{};
    Duration round_trips{};
    int reports = 0;

    Duration round_trip() const { return round_trips / std::max(reports, 1); }
  };
  struct Chart {
    Member member;
    std::optional<Duration> paused_for;
    Reading reading;
    int score = 0;  // seconds in which it lagged, less those in which it did not
  };

  std::vector<Duration> sorted(auto measure) const;
  Duration median(auto measure) const;
  Duration backlog() const;

  const Context& context_;
  std::map<MachineId, Chart> charts_;
  std::optional<Laggard> laggard_;
  Duration least_round_trip_ = Duration::max();  // to any other machine
  Throttle reading_;
};

}  // namespace polder
