// A seated machine's part in putting causes on disk, and in a resume in getting them back. It hands
// on what is for a leader or the root, which it may also be.
#pragma once

#include "protocol/observations/cause_collector.hpp"
#include "protocol/observations/cause_gatherer.hpp"
#include "protocol/observations/observations.hpp"
#include "protocol/rounds/seat_workers.hpp"

namespace polder {

class Causes {
 public:
  Causes(Context& context, Pod pod, Observations& observations,
         const std::map<Seat, SeatWorkers>& workers)
      : context_(context), pod_(pod), observations_(observations), workers_(workers) {}

  void enter_view();
  void receive(const Contact& from, CauseMessage message);
  void think();
  bool is_at_ease() const { return !gatherer_ || !gatherer_->keeps_a_worker_waiting(); }

  // What the seat's workers must get back when they start from that save. None until it is here.
  std::optional<ObservedByRank> recall(Seat seat, const Save& start);

  // The worker is told once all that it has seen is on disk.
  void take(Rank rank, const from_worker::AwaitCauses& await);
  bool holds_up(Rank rank) const { return waiting_.contains(rank); }
  bool has_waiting_worker() const { return !waiting_.empty(); }

  // Only on the root.
  bool allows_lines(Round round) { return gatherer_.value().allows_lines(round); }

 private:
  bool lacks_last_runs() const { return replays_last_run(context_) && !last_runs_; }
  std::optional<Position> slowest() const;
  void answer(const Contact& leader, const cause::PollSeats& poll);
  void answer(const Contact& from, const cause::WantPart& want);
  void ask_for_last_runs();
  void take(const cause::Part& part);
  const Position* first_position_from(std::uint64_t ordinal) const;  // with values, or null
  void add_to(PodCauses& causes, const Position& position) const;
  void release(std::uint64_t until);

  Context& context_;
  Pod pod_;
  Observations& observations_;
  const std::map<Seat, SeatWorkers>& workers_;
  std::optional<CauseCollector> collector_;  // with the leader
  std::optional<CauseGatherer> gatherer_;    // with the root
  std::optional<PodCauses> last_runs_;
  PodCauses arriving_;  // until it is all of those
  Reminder loading_;
  std::map<Rank, Position> waiting_;  // each with the position of its next round
  Reminder asking_;
  std::uint64_t answered_from_ = 0;  // in the last poll
  Time answer_travels_until_ = Time::min();
};

}  // namespace polder
