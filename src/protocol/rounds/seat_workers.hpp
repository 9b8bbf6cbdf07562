// The workers of one seat: starts them from a save, lets their rounds pass, and collects their
// saves.
#pragma once

#include <memory>

#include "protocol/rounds/exchange.hpp"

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

  Exchange& exchange(Level level) { return *exchanges_.at(index(level)); }
  const Exchange& exchange(Level level) const { return *exchanges_.at(index(level)); }

  Spread spread() const;
  Condition condition() const;
  Burden burden() const { return {stall_, save_bytes_, log_bytes()}; }
  bool keeps_others_waiting() const;  // for its replay
  bool waits() const;                 // for a round above the pod, or to start
  std::uint64_t log_bytes() const;
  std::uint64_t log_memory_bytes() const;
  void replace_pieces(const Replacer& replace);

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

  std::uint64_t log_limit() const;
  bool has_outgrown_its_state() const;
  bool may_be_over_budget() const;
  Blob logged_pieces(PublicationStore::Arrivals arrivals) const;
  bool fit_log_in_memory();
  void tell_all(const ToWorker& message);
  void order_save(to_worker::SaveAt order);
  bool awaits_line(const Orders::Standing& orders) const;
  void tell_of_room(const Orders::Standing& orders);
  std::optional<Image> collect(Rank rank, from_worker::Saved saved);
  void attach_logs(Image& image) const;
  bool waits_for_saves(Level level, const Orders& orders) const;
  bool waits_for_room(Level level, Round round, const Orders& orders) const;

  Context& context_;
  PublicationStore& publication_store_;
  LogSpiller& log_spiller_;
  Seat seat_;
  Range<Rank> ranks_;
  Range<Level> outer_levels_;
  std::vector<std::unique_ptr<Exchange>> exchanges_;

  std::vector<Worker> workers_;
  std::set<to_worker::SaveAt> ordered_;
  std::map<SavePoint, Image> forming_;
  std::vector<Save> taken_;        // since the base
  bool room_is_known_ = false;     // to the workers, since their last save
  std::uint64_t state_bytes_ = 0;  // in the last save
  Duration stall_{};
  std::uint64_t save_bytes_ = 0;
  bool log_fits_ = false;  // known to fit in memory since it last grew
};

}  // namespace polder
