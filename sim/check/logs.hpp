#pragma once

#include "check/ledger.hpp"
#include "protocol/seating.hpp"

namespace polder::sim {

// A machine's logs take no more memory than their budget plus one superstep's traffic at each
// level, whatever the budget. What they spill is bounded too.
class LogCheck : public Observer {
 public:
  explicit LogCheck(World& world);

  void on_run() override;
  void on_input(Agent& agent, Input& input) override;
  void on_effect(Agent& agent, Effect& effect) override;
  void on_turn(Agent& agent) override;

  // Whether a tighter bound would have been broken.
  bool needed_third_superstep() const { return needed_third_superstep_; }
  bool needed_lead() const { return needed_lead_; }

 private:
  struct Traffic {
    std::uint64_t parcels = 0;
    std::uint64_t publications = 0;
    std::uint64_t charged = 0;  // both, the tallies, and a charge for each round
  };

  // What one rank sends at one level.
  struct Flow {
    std::uint64_t supersteps = 0;  // finished so far, at this level and outside it
    Traffic now;                   // in the one under way
    Traffic most;                  // of each, in any
  };

  struct Occupant {
    std::set<Rank> ranks;     // that it has ever run
    std::set<Rank> restored;  // from a save, whose log is in memory until their first delivery
  };

  void measure_lead(Rank rank, Superstep reached);

  World& world_;
  Seating seating_;
  std::map<Rank, std::map<Level, Flow>> flows_;
  std::map<MachineId, Occupant> occupants_;
  std::map<Rank, Superstep> furthest_;  // at the job level
  std::uint64_t lead_ = 0;              // the most whole supersteps that ever lay between two ranks
  bool has_sent_ = false;               // in the turn under way
  bool needed_third_superstep_ = false;
  bool needed_lead_ = false;
};

}  // namespace polder::sim
