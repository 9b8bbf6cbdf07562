// Spreads the news that the job has ended, before this machine exits. The store goes down with its
// keepers, so the news also travels along the tree of pods, and is repeated until it is heard.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class EndingBroadcast {
 public:
  EndingBroadcast(Context& context, Ending ending);

  const Ending& ending() const { return ending_; }

  void tell(const Contact& listener) { untold_.emplace(listener.id, listener); }
  void tell_pods(Pod own, const std::vector<Pod>& neighbours);

  void receive(const Letter& letter);

  // True once all have heard, or have had their time.
  bool think();

 private:
  Context& context_;
  Ending ending_;
  Time began_;
  std::map<MachineId, Contact> untold_;
  Throttle repeating_;
};

}  // namespace polder
