// The footprints of this machine's workers, and of those whose partner it is. A worker that starts
// gets those of its rank, and must match them, also if the machine that made them is lost.
//
// Nothing waits for them, and a lost batch only leaves a replay unchecked.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class FootprintTrails {
 public:
  explicit FootprintTrails(Context& context) : context_(context) {}

  void take(Rank rank, from_worker::Footprint footprint);
  void receive(FootprintBatch batch);

  // All workers of the seat have said things from beyond that ordinal, and so its partner has what
  // they observed up to there. A later footprint may rest on a value that a crash takes back.
  void settle(Seat seat, std::uint64_t ordinal);

  void note_new_view(Pod pod);  // of this machine's
  void hand_to(to_worker::Start& start);

 private:
  using Trail = std::map<std::uint64_t, from_worker::Footprint>;  // by ordinal

  void keep(Rank rank, from_worker::Footprint footprint);
  void send(Seat seat, const FootprintBatch& batch);

  Context& context_;
  std::map<Rank, Trail> unsettled_;
  std::map<Rank, Trail> trails_;
};

}  // namespace polder
