// One seat's exchanges at all levels, and the budget that their logs share.
#pragma once

#include <memory>

#include "protocol/rounds/exchange.hpp"

namespace polder {

class SeatLog {
 public:
  SeatLog(Context& context, PublicationStore& publication_store, LogSpiller& log_spiller,
          Seat seat);

  Exchange& exchange(Level level) { return *exchanges_.at(index(level)); }
  const Exchange& exchange(Level level) const { return *exchanges_.at(index(level)); }

  void stop();
  void start(Image image, const Orders& orders);
  void take(from_worker::Send part);
  void attach_to(Image& image) const;

  // Whether workers in that superstep of the level must not pass its round, for want of room.
  bool holds_back(Level level, Round round, Superstep superstep, const Orders& orders) const;
  // These spill what passes the budget.
  bool admits_delivery(Level level);
  void admit_arrivals();
  void replace_pieces(const Replacer& replace);

  bool is_behind() const;  // in a replay
  bool awaits_outer_round() const;
  std::uint64_t bytes() const;
  std::uint64_t memory_bytes() const;
  bool is_full() const { return bytes() > limit(); }
  // The level that has most of the log, if that calls for a save.
  std::optional<Level> pressed_level(std::uint64_t state_bytes) const;

 private:
  std::uint64_t limit() const;
  bool has_outgrown(std::uint64_t state_bytes) const;
  bool may_be_over_budget() const;
  Blob logged_pieces(PublicationStore::Arrivals arrivals) const;
  bool fit_in_memory();

  Context& context_;
  PublicationStore& publication_store_;
  LogSpiller& log_spiller_;
  Seat seat_;
  Range<Level> outer_levels_;
  std::vector<std::unique_ptr<Exchange>> exchanges_;
  bool fits_ = false;  // known to fit in memory since it last grew
};

}  // namespace polder
