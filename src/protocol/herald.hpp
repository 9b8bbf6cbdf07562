// Spreads the news that the job has ended, before this machine exits. It goes by the store and
// along the tree of pods, since either may be what has failed, and is repeated until it is heard.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class Herald {
 public:
  Herald(Context& context, Ending ending);

  const Ending& ending() const { return ending_; }

  void tell(const Contact& listener) { untold_.emplace(listener.id, listener); }
  void tell_pods(Pod own, const std::vector<Pod>& neighbours);
  void tell_store(Pod own);
  bool is_relay(Pod own) const;

  void receive(const Letter& letter);
  void note_store_answered() { unrecorded_.reset(); }

  // True once all have heard, or have had their time.
  bool think();

 private:
  Context& context_;
  Ending ending_;
  Time began_;
  std::map<MachineId, Contact> untold_;
  std::optional<Transaction> unrecorded_;
  Throttle repeating_;
};

}  // namespace polder
