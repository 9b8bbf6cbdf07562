// Finds a worker of this machine that keeps others waiting for far longer than they took, and than
// any superstep of the run has taken. It may only be computing: Triage allows for that.
#pragma once

#include "protocol/leaders/pod_summaries.hpp"
#include "protocol/membership/triage.hpp"
#include "protocol/observations/causes.hpp"
#include "protocol/rounds/read_server.hpp"
#include "protocol/rounds/reads.hpp"

namespace polder {

class HangWatch {
 public:
  // All that a worker may be waiting for, or be awaited by.
  struct Sources {
    const std::map<Seat, SeatWorkers>& seats;
    const Reads& reads;
    const ReadServer& read_server;
    const Causes& causes;
    const PodSummaries& pods;
  };

  HangWatch(Context& context, Triage& triage, Sources sources)
      : context_(context), triage_(triage), sources_(sources) {}

  void enter_view() { stretches_.clear(); }
  void think(const Orders& orders);

  // One whose workers are done, or all wait for something.
  bool has_an_idle_seat() const { return has_an_idle_seat_; }
  // Of a superstep that was ended as hung. To end any worker of the pod would end that again.
  bool has_a_second_try() const { return has_a_second_try_; }

 private:
  // For which a seat has computed without a break.
  struct Stretch {
    std::uint64_t ordinal = 0;
    Time began;
    bool is_the_start = true;
    ConditionTimer awaited;
    std::uint64_t signs_of_life = 0;
    std::optional<Rank> examined;
  };

  std::optional<Rank> find_busy_worker(Seat seat, const SeatWorkers& workers) const;
  bool owes_cells(Rank rank, const SeatWorkers& workers) const;
  bool is_anybody_beyond(const Position& position) const;

  Context& context_;
  Triage& triage_;
  Sources sources_;
  std::map<Seat, Stretch> stretches_;
  bool has_an_idle_seat_ = false;
  bool has_a_second_try_ = false;
  Throttle looking_;
};

}  // namespace polder
