// A worker's side of its seat's table. Each round of the pod is one turn there: the worker either
// begins and posts a tray, or stands aside and uses its line.
#pragma once

#include "model/position.hpp"
#include "model/table.hpp"

namespace polder::worker {

class Place {
 public:
  // Time asleep is added to `waiting`.
  Place(Table& table, Rank rank, Duration& waiting)
      : table_(table), rank_(rank), desk_(table.desk(rank)), waiting_(waiting) {}

  bool is_mate(Rank rank) const { return table_.ranks().contains(rank); }
  std::uint64_t save_orders() const { return desk_.save_orders; }

  // `item_bytes` is the room for all that the caller will add.
  Tray begin(const Position& position, std::size_t item_bytes);
  void post(Tray tray);
  void stand_aside();

  // These wait for this turn's trays. The bytes are good until the next turn.
  Bytes parcel_from(Rank source);
  Tray delivery();

  // Call it before a message that keeps its turn goes over the line.
  void catch_up();

  // Whether it has slept for others since the last call.
  bool take_has_waited() { return std::exchange(has_waited_, false); }

 private:
  struct UsedRoom {
    Table::Room room;
    Turn turn{};
  };

  Table::Room& free_room(std::size_t size);
  void await(Table::Counter& counter, Turn turn);

  Table& table_;
  Rank rank_;
  Table::Desk& desk_;
  Duration& waiting_;
  Turn turn_{};
  std::uint64_t said_ = 0;
  bool has_waited_ = false;
  std::size_t room_count_ = 0;
  std::array<UsedRoom, Table::kTrays> rooms_;  // the oldest first
};

}  // namespace polder::worker
