// Holds routed letters back for a moment, so that those with the same next hop leave as one frame.
//
// A hop that has rested gets its first letters at once, so light traffic does not wait. Under load
// each hop gets one bundle in a beat, however many letters there are.
#pragma once

#include <map>
#include <set>

#include "protocol/messages/letter.hpp"

namespace polder {

class Bundler {
 public:
  struct Load {
    Endpoint hop;
    Bundle bundle;
    bool has_question = false;
  };

  explicit Bundler(Duration beat) : beat_(beat) {}

  void add(const Endpoint& hop, Enclosure letter, bool is_question);
  std::vector<Load> take_due(Time now);
  std::optional<Time> next_due() const;

 private:
  Duration beat_;
  Time next_beat_;
  std::map<MachineId, Load> waiting_;
  std::set<MachineId> served_;  // in this beat
};

}  // namespace polder
