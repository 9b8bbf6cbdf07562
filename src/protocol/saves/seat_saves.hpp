// Tells one seat's workers where to save, and makes images of what they have saved.
#pragma once

#include "protocol/rounds/seat_log.hpp"

namespace polder {

class SeatSaves {
 public:
  SeatSaves(const Context& context, const SeatLog& log, std::size_t worker_count)
      : context_(context), log_(log), worker_count_(worker_count) {}

  void stop();
  // Returns what all workers are to be told.
  std::vector<ToWorker> follow(const Orders::Standing& orders, const Position& slowest);
  // Returns the seat's image when the last worker has saved.
  std::optional<Image> collect(Rank rank, from_worker::Saved saved);
  // Whether workers there must not pass their round at that level before a save counts.
  bool holds_back(Level level, const Position& position, const Orders::Standing& orders) const;

  Burden burden() const { return {stall_, save_bytes_, log_.bytes()}; }

 private:
  bool awaits_line(const Orders::Standing& orders) const;
  bool has_room(const Orders::Standing& orders) const;

  const Context& context_;
  const SeatLog& log_;
  std::size_t worker_count_;
  std::set<to_worker::SaveAt> ordered_;
  std::map<SavePoint, Image> forming_;
  std::vector<Save> taken_;     // since the base
  bool room_is_known_ = false;  // to the workers, since their last save
  Duration stall_{};
  std::uint64_t save_bytes_ = 0;
};

}  // namespace polder
