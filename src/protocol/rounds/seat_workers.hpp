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
  bool is_started() const { return !workers_.empty() && !is_suspended(); }

  // Its workers need not roll back if its logs have all that a mate's replay from there will ask
  // for. No log has what is read within the pod (journal/survivors.md).
  bool can_outlast_rollback_to(const Save& save) const;
  void note_read(const Lookup& lookup);  // of this seat, or by it
  // Returns whether its mates may be past a boundary that follows the change.
  bool note_change(const input::FileChanged& change);
  bool has_changed_files_since(const Save& save) const;
  // Until a new view has its orders, they get nothing, and what they say is set aside.
  void suspend(std::vector<input::WorkerSaid> unheard);
  bool is_suspended() const { return set_aside_.has_value(); }
  void set_aside(input::WorkerSaid said) { set_aside_.value().push_back(std::move(said)); }
  std::vector<input::WorkerSaid> go_on() { return std::exchange(set_aside_, {}).value(); }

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

  bool has_ended(Rank rank) const { return workers_.at(ranks_.offset(rank)).ended; }
  const Position& position_of(Rank rank) const { return workers_.at(ranks_.offset(rank)).position; }
  std::uint64_t signs_of_life() const { return signs_of_life_; }  // of workers that await commands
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
  std::uint64_t signs_of_life_ = 0;
  std::uint64_t started_at_ = 0;  // these two are ordinals of positions
  std::optional<std::uint64_t> changed_files_at_;
  std::optional<std::vector<input::WorkerSaid>> set_aside_;
};

}  // namespace polder
