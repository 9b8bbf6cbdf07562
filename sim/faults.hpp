#pragma once

#include "check/ledger.hpp"
#include "scenario.hpp"

namespace polder::sim {

// Does each kind of fault to the world, and brings lost machines back as spares.
class Faults : public Observer {
 public:
  Faults(World& world, Ledger& ledger, const Scenario& scenario)
      : world_(world), ledger_(ledger), scenario_(scenario) {}

  // False, with nothing done, if the fault would now go beyond what the scenario allows.
  bool inflict(FaultKind kind, Agent& victim);

  std::function<void(FaultKind, const Agent&)> on_fault;  // hears of each that is done

  void on_run() override;
  void on_commit(const StoreEntry& entry) override;
  void on_effect(Agent& agent, Effect& effect) override;

 private:
  using Agents = std::vector<Agent*>;

  bool attempt(FaultKind kind, Agent& victim);
  bool inflict_mild(FaultKind kind, Agent& victim);
  bool inflict_on_machines(FaultKind kind, Agent& victim);
  void slow_down(Agent& victim);
  bool drain_several(Agent& victim);
  bool slow_links(Agent& victim);
  bool cut_partly(Agent& victim);
  bool stall_storage();
  bool sicken(Agent& victim);
  bool may_pass_for_the_jobs(const Agent& victim, Pod pod, Ailment ailment);
  void cure();
  bool overload();
  bool is_all_well();
  void inflict_severe(FaultKind kind, Agent& victim);

  Agents domain_of(const Agent& victim);
  Agents pod_of(Agent& victim);
  Agents one_in_every_pod(Agent& victim);
  Agents some_of(Agents agents);
  bool may_lose(const Agents& victims, FaultKind kind);
  bool is_second_crash(const Agent& victim);
  bool may_strand();
  bool was_a_last_resort(const Agent& drained);
  bool leaves_a_stranded_pod(const Agent& agent) const;
  std::size_t domains_after_drains(std::vector<Member> members) const;

  void drain(Agent& victim);
  void crash(const Agents& victims);
  void ail(Agent& victim, Duration length);
  void cut(const Agents& side, Duration length);
  void break_link(Agent& victim);
  void respawn(Host& host, bool is_awaited = false);
  void rescue();
  void add_spare();
  void return_swapped_out();
  void boot_spare(Host& host, Duration delay);

  World& world_;
  Ledger& ledger_;
  const Scenario& scenario_;
  std::set<const Agent*> crashed_;
  std::set<const Agent*> drained_;
  Agents swapped_out_;          // for being slow or sick
  Host* sick_ = nullptr;        // until the next fault, so it may be seated again while it is
  std::set<Ailment> ailments_;  // in this run. None stands for a disk that fails
  std::uint64_t run_ = 0;
  bool lost_one_at_start_ = false;
  bool all_return_ = false;    // as spares, since a pod may be left on one machine
  Time storage_stalls_until_;  // also for the hosts that come meanwhile
  Time calm_from_;             // two pauses or cuts in a row would make one that is longer
};

}  // namespace polder::sim
