#pragma once

#include "faults.hpp"
#include "moment.hpp"

namespace polder::sim {

// Works through a scenario's faults, and picks the moment and the victim of each.
class Nemesis : public Observer {
 public:
  Nemesis(World& world, Faults& faults, const std::vector<Fault>& plan)
      : world_(world), faults_(faults), plan_(plan) {}

  void retire() { aim_.reset(); }  // once it no longer observes

  void on_run() override;
  void on_input(Agent& agent, Input& input) override;
  void on_effect(Agent& agent, Effect& effect) override;

 private:
  void take_aim_if_due();
  void fire_within(Duration delay);
  void fire(Agent* at_hand);

  World& world_;
  Faults& faults_;
  const std::vector<Fault>& plan_;
  std::size_t next_ = 0;
  std::optional<Moment> aim_;
  std::uint64_t aims_ = 0;
  bool is_overdue_ = false;  // its moment has come, but it was not allowed then
  Superstep reached_{};
};

}  // namespace polder::sim
