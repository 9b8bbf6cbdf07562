#pragma once

#include "check/ledger.hpp"

namespace polder::sim {

// No resume passes over a job save on one of its machines, unless the user has chosen so: it lies
// on the way from the program's start to the resume's origin. That also keeps two histories apart.
// It goes by the plans that it has seen, and never by their links.
class HistoryCheck : public Observer {
 public:
  HistoryCheck(World& world, const Ledger& ledger) : world_(world), ledger_(ledger) {}

  void on_commit(const StoreEntry& entry) override;
  void on_input(Agent& agent, Input& input) override;

  // Whether some run may have begun without hearing of an earlier one, or of its last job save.
  bool may_have_forked() const;

 private:
  struct Point {
    std::uint64_t run = 0;
    Superstep superstep{};
  };
  struct Run {
    Point origin;
    Voters voters;
    std::set<MachineId> heard_by;  // the votes of the disks that have recorded its last job save
    Superstep job_save{};
  };
  using Way = std::map<std::uint64_t, Superstep>;  // how far it goes with each run

  Way way_to(Point point) const;
  Point maker_of(Point save) const;

  World& world_;
  const Ledger& ledger_;
  std::map<std::uint64_t, Run> runs_;
  Way given_up_;
  std::uint64_t last_run_ = 0;
  bool lacked_a_majority_ = false;
};

}  // namespace polder::sim
