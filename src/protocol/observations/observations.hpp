// The values that this machine's workers have observed, and those that it keeps as a partner.
//
// A seat's rounds and saves wait here until the partner has all that was observed before them. So
// nothing outside the seat depends on a value that one crash can take, and a new view may go on
// from either holder's log. See journal/observed-values.md.
#pragma once

#include <deque>

#include "protocol/observations/log_arbiter.hpp"
#include "protocol/observations/log_feed.hpp"

namespace polder {

class Observations {
 public:
  Observations(Context& context, Pod pod) : context_(context), pod_(pod) {}

  void enter_view();
  void receive(const Contact& from, ObservationMessage message);
  void think();

  // The pod will never start from before `base`, but output may yet need all since the job save on
  // disk. Once the pod's copies are whole, earlier views no longer matter.
  void trim(const Save& base, bool copies_whole);

  // What the seat's workers must get back when they start from that save. None until it is here.
  std::optional<ObservedByRank> recall(Seat seat, const Save& start);
  const HeldLog* log_of(Seat seat) const { return has_log(seat) ? &logs_.at(seat) : nullptr; }
  bool is_arriving() const;  // a log that it lacks may be among the bytes that are coming

  // Every message of a running worker comes by here. If it is taken, release() returns it later,
  // unless it is an observation.
  bool takes(Rank rank, FromWorker& message);
  std::optional<input::WorkerSaid> release();
  // All of a seat's that is still held. Call it before enter_view(), which drops that.
  std::vector<input::WorkerSaid> take_back(Seat seat);
  // Once recall() has succeeded: whether this view goes on from all that the seat had observed.
  bool has_kept_log(Seat seat) const;

  // This machine has every log that it should hold in this view.
  bool is_whole() const;

  bool has_lost_a_source() const { return arbiter_ && arbiter_->has_lost_a_source(); }

  // True on every seated machine of the pod before any value leaves a seat.
  bool has_observed() const { return observes_; }

 private:
  struct Waiting {
    input::WorkerSaid said;
    std::uint64_t log_end = 0;  // when it came
  };

  void obey(const LogRuling& ruling);
  void adopt(const LogRuling& ruling);
  void keep(const Contact& from, LogShipment shipment);
  void feed_partner(Seat seat, std::optional<std::uint64_t> held);
  void note_observing();
  void testify();
  void ship();
  bool is_held(Seat seat, std::uint64_t log_end) const;
  bool has_log(Seat seat) const;
  bool occupies(Seat seat) const { return context_.roster->occupant(seat).id == context_.self.id; }

  Context& context_;
  Pod pod_;
  std::map<Seat, HeldLog> logs_;
  HolderHistory history_;
  bool observes_ = false;
  bool is_informed_ = false;

  // These last for one view.
  ViewNumber view_{};
  std::vector<Seat> duties_;
  std::optional<LogArbiter> arbiter_;  // with the leader
  std::optional<LogRuling> ruling_;
  std::map<Seat, LogFeed> feeds_;
  // Workers that started on the first parts of a log would observe the rest afresh.
  std::map<Seat, HeldLog> arriving_;
  Time last_arrival_;
  std::map<Seat, std::deque<Waiting>> waiting_;
  bool had_observed_ = false;  // as it began
  Throttle testifying_;
};

}  // namespace polder
