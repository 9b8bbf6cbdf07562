// A worker's side of its seat's table. Each round of the pod is one turn there, in which the worker
// posts a round buffer.
#pragma once

#include "model/position.hpp"
#include "model/table.hpp"
#include "worker/connection/spin_budget.hpp"

namespace polder::worker {

class TableWorkerSide {
 public:
  // Time spent waiting is added to `waiting`.
  TableWorkerSide(Table& table, const Shape& shape, Rank rank, bool crowded, Duration& waiting)
      : table_(table),
        desk_(table.desk(rank)),
        serves_itself_(table.serves_itself(shape)),
        crowded_(crowded),
        waiting_(waiting) {}

  Range<Rank> mates() const { return table_.ranks(); }  // with this worker
  bool serves_itself() const { return serves_itself_; }
  Time agent_clock() const { return table_.clock(); }
  std::uint64_t orders() const { return desk_.orders; }

  // Called when orders come while the worker waits here.
  std::function<void()> on_orders = [] {};

  // `item_bytes` is the room for all that the caller will add.
  RoundBuffer begin(const Position& position, std::size_t item_bytes);
  void post(RoundBuffer round_buffer);
  void stand_aside(const Position& position);  // once its part has gone over the line

  // These wait for this turn's round buffers, which are good until the next turn. A mate's is of no
  // use if it stands aside or has another claim: then the agent delivers, or fails the job.
  std::optional<RoundBuffer> part_of(Rank mate, std::string_view claim);
  void await_all_parts();  // at a table that serves itself
  RoundBuffer delivery();

  // The pod may be told to go no further than a save. So the turn after one ends only with the
  // agent's delivery, even for a worker that needs nothing from it.
  void note_saved() { held_turn_ = turn_ + 1; }
  void hold_turn() { held_turn_ = turn_; }
  void end_turn();

  // Call it before a message that keeps its turn goes over the line.
  void catch_up();

  void await(Table::Counter& counter, Turn turn);

  // Lets workers that share this core post too, before this one goes on with its work.
  void make_way() const;

 private:
  struct UsedRoom {
    Table::Room room;
    Turn turn{};
  };

  Table::Room& free_room(std::size_t size);
  bool is_time_to_ring() const;
  void await_agent(Turn turn);
  void spin(const Table::Condition& is_done, Time waiting_since);

  Table& table_;
  Table::Desk& desk_;
  bool serves_itself_;
  bool crowded_;
  Duration& waiting_;
  SpinBudget spin_budget_;
  Duration cpu_time_after_spin_{};
  Turn turn_{};
  Turn held_turn_{};
  std::uint64_t said_ = 0;
  std::uint64_t orders_seen_ = 0;
  bool posted_last_ = false;
  std::size_t room_count_ = 0;
  std::array<UsedRoom, Table::kRoundBuffers> rooms_;  // the oldest first
};

}  // namespace polder::worker
