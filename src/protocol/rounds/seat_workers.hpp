// The workers of one seat: starts them from a save, follows how far they are, and lets their rounds
// pass.
#pragma once

#include "protocol/saves/seat_saves.hpp"

namespace polder {

class SeatWorkers {
 public:
  SeatWorkers(Context& context, PublicationStore& publication_store, LogSpiller& log_spiller,
              Seat seat);

  void stop();
  void start(Image image, const Orders& orders, ObservedByRank observed = {});
  bool is_started() const { return !workers_.empty(); }

  // Returns the seat's image when the last worker has saved.
  std::optional<Image> take(Rank rank, FromWorker message);

  // The pod's own save at a line. None until the workers are there, since it needs their log.
  std::optional<Image> detach(Image line) const;
  // Returns where the worker was, if it ended before its time.
  std::optional<Position> note_end(const input::WorkerEnded& ended);

  void obey(const Orders& orders);
  void deliver(const Orders& orders);
  void chase();

  Exchange& exchange(Level level) { return log_.exchange(level); }
  const Exchange& exchange(Level level) const { return log_.exchange(level); }

  const Position& position_of(Rank rank) const { return workers_.at(ranks_.offset(rank)).position; }
  Spread spread() const;
  Condition condition() const;
  Burden burden() const { return saves_.burden(); }
  bool keeps_others_waiting() const { return is_started() && log_.is_behind(); }
  bool waits() const { return !is_started() || log_.awaits_outer_round(); }
  SeatLog& log() { return log_; }
  const SeatLog& log() const { return log_; }

 private:
  struct Worker {
    Position position;
    bool done = false;
    bool ended = false;
    Position ahead;  // beyond `position`, if it has been seen there

    const Position& furthest() const {
      return ahead.ordinal() > position.ordinal() ? ahead : position;
    }
  };

  void tell_all(const ToWorker& message);

  Context& context_;
  Range<Rank> ranks_;
  SeatLog log_;
  SeatSaves saves_{context_, log_, ranks_.count};
  std::vector<Worker> workers_;
};

}  // namespace polder
