// One seat's exchanges at all levels, and the budget that their logs share.
// See journal/open-array-memory.md.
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
  Exchange& in_pod() { return *exchanges_.back(); }
  const Exchange& in_pod() const { return *exchanges_.back(); }

  void stop();
  void start(Image image, const Orders& orders);
  void take(from_worker::Send part);
  void trim(const Orders& orders);
  void attach_to(Image& image) const;
  void note_state(const Image& image);  // the budget follows its size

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
  std::uint64_t budget_bytes() const;
  bool is_full() const;
  // The level that has most of the log, if that calls for a save.
  std::optional<Level> pressed_level() const;

 private:
  std::uint64_t limit() const;
  std::uint64_t sum_of(std::uint64_t (Exchange::*bytes_of)() const) const;
  std::uint64_t state_bytes() const;
  bool has_outgrown_the_state() const;
  bool keeps_pod_rounds() const;
  bool has_room_for_pod_rounds() const;
  bool leads_too_far(Round round) const;
  bool may_be_over_budget() const;
  Blob logged_pieces(PublicationStore::Arrivals arrivals) const;
  bool fit_in_memory();

  Context& context_;
  PublicationStore& publication_store_;
  LogSpiller& log_spiller_;
  Seat seat_;
  Range<Level> outer_levels_;
  std::vector<std::unique_ptr<Exchange>> exchanges_;
  std::uint64_t saved_bytes_ = 0;  // of the largest state so far
  bool fits_ = false;              // known to fit in memory since it last grew
  bool has_overflowed_ = false;    // the pod's rounds have, since the last save
};

}  // namespace polder
