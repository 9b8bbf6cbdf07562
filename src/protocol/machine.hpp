// One machine's whole part in a run, as a state machine with no sockets, clocks or threads.
#pragma once

#include <memory>

#include "protocol/io.hpp"
#include "protocol/settings.hpp"
#include "protocol/status.hpp"

namespace polder {

class Machine {
 public:
  // Pieces that the machine makes come from `allocator`.
  Machine(Settings settings, Volunteer self, Time now, Allocator& allocator = heap(),
          TableFinder table_of = {});
  ~Machine();

  void handle(Input input, Time now);

  // Call after each batch of inputs, and no later than `next_turn` says after that.
  std::vector<Effect> advance(Time now);
  Time next_turn() const;
  // While anything is amiss or under way. A machine at ease takes longer turns.
  static constexpr Duration kTurn = std::chrono::milliseconds(10);
  static Duration turn_of(const Settings& settings) { return kTurn * settings.overload; }

  Status status(Status::Scope scope = Status::Scope::kJob) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace polder
