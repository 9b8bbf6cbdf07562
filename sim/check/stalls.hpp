#pragma once

#include "check/ledger.hpp"

namespace polder::sim {

// Promise 4. While a pod recovers, other pods' reads of its cells are answered, so that their local
// supersteps go on.
class StallCheck : public Observer {
 public:
  StallCheck(World& world, const Ledger& ledger, bool within_promise);

  // From now on reads may rightly wait, as they do across a cut.
  void excuse() { is_excused_ = true; }

  void on_input(Agent& agent, Input& input) override;
  void on_effect(Agent& agent, Effect& effect) override;

 private:
  World& world_;
  const Ledger& ledger_;
  std::map<Rank, Time> reading_since_;
  bool is_excused_;
};

}  // namespace polder::sim
