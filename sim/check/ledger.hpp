#pragma once

#include <set>

#include "world/world.hpp"

namespace polder::sim {

// The facts of the current run that checks and faults go by: what the store has committed, what
// leaders tell the user, and how agents have ended.
class Ledger : public Observer {
 public:
  explicit Ledger(World& world) : world_(world) {}

  struct Farewell {
    const Agent* agent;
    Ending ending;
  };

  // Called with a leader's status whenever it has noted something, and now and then besides.
  std::vector<std::function<void(const Agent&, const Status&)>> listeners;

  const std::optional<Plan>& plan() const { return plan_; }
  const PodView& view(Pod pod) const { return views_[index(pod)]; }
  std::vector<Agent*> members(Pod pod) const;
  const std::vector<const Agent*>& ever_seated(Pod pod) const { return ever_seated_.at(pod); }
  std::optional<Pod> pod_of(const Agent& agent) const;
  const std::vector<Farewell>& farewells() const { return farewells_; }
  bool is_over() const { return is_over_; }
  bool has_finished() const { return finished_at_.has_value(); }  // by the word of a root

  bool was_spare_at_finish(const Agent& agent) const;  // or shortly before

  // No member is hurt, and the leader says that the pod is protected.
  bool is_whole(Pod pod, std::size_t domains = kDomains) const;

  // A fault has hit the pod in this run.
  bool was_hurt(Pod pod) const;
  void hurt(Pod pod) { hurt_.insert(pod); }

  // It has moved ranks off a slow machine. That excuses no halt, whatever comes next.
  bool has_swapped(Pod pod) const { return swapped_.contains(pod); }

  void on_run() override;
  void on_effect(Agent& agent, Effect& effect) override;
  void on_turn(Agent& agent) override;
  void on_commit(const StoreEntry& entry) override;

 private:
  void install(Pod pod, const PodView& view);

  World& world_;
  std::optional<Plan> plan_;
  std::map<Pod, Opening> openings_;  // until the plan comes
  std::vector<PodView> views_;
  std::map<Pod, std::vector<const Agent*>> ever_seated_;
  std::map<MachineId, Time> next_poll_;        // of each machine that has noted something
  std::map<const Agent*, Time> recruited_at_;  // of spares that a view has seated
  std::set<Pod> hurt_;
  std::set<Pod> swapped_;
  std::vector<Farewell> farewells_;
  bool is_over_ = false;
  std::optional<Time> finished_at_;
};

}  // namespace polder::sim
