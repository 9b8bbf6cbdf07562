// Changes a pod's view, by one compare-and-swap that also claims the spares. It never waits for the
// store's answer: it tries again until it hears of a newer view, its own or not.
#pragma once

#include "protocol/context.hpp"

namespace polder {

struct Change {
  std::vector<Member> evicted;
  std::optional<Member> drained;
  std::optional<Casualty> casualty;
  std::string fault;  // empty if the change is planned
};

// Spares fill the seats that are empty or doubled up. Survivors take what is left.
PodView next_view(const PodView& view, const Change& change, std::vector<Member> spares);

// Lives for one view.
class Steward {
 public:
  Steward(Context& context, Pod pod);

  // Looks for spares and checks that they live. Call it for as long as one may be needed.
  void scout(Duration period);
  void receive(const input::StoreListed& listing);
  std::vector<Member> live_spares() const;

  // Call it until the view changes.
  void propose(const Change& change, const Save& base);

 private:
  bool is_search_settled() const;

  Context& context_;
  Pod pod_;
  std::string prefix_;  // of the spares that it lists: those whose ids begin like this machine's
  std::optional<std::vector<Member>> candidates_;
  Time listed_;  // when the candidates last changed
  Time proposed_;
  Stopwatch proposing_;
  Throttle listing_;
  Throttle calling_;
  Throttle trying_;
};

}  // namespace polder
