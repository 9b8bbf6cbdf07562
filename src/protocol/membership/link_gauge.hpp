// How much of a machine's time its own link takes. Letters carry time stamps, so a calm job sends
// nothing for this.
#pragma once

#include <deque>

#include "protocol/context.hpp"

namespace polder {

// Lives for one view.
class LinkGauge {
 public:
  LinkGauge(Context& context, Pod pod);

  // Call it on every turn, with the rounds that this machine's workers have passed.
  void think(std::uint64_t rounds);

  Strain strain() const { return strain_; }

 private:
  struct Reading {
    Time time;
    std::uint64_t rounds = 0;
    std::map<MachineId, Post::RoundTrips> trips;  // in all, by mate
  };

  void ask_for_a_second_opinion();

  Context& context_;
  std::vector<Member> mates_;
  std::deque<Reading> readings_;
  Strain strain_;
  bool lacks_a_witness_ = false;
  Throttle reading_;
  Throttle asking_;
};

}  // namespace polder
