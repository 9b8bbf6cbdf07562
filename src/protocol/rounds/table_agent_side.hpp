// The agent's side of a table. It turns round buffers into messages and back, so that the rest of
// the protocol hears of a round from every worker, and only once the round before it is delivered.
#pragma once

#include <functional>

#include "model/table.hpp"
#include "model/worker_messages.hpp"

namespace polder {

class TableAgentSide {
 public:
  using Listener = std::function<void(Rank, FromWorker)>;

  // The listener is called only from collect() and the two functions that tell of leads.
  TableAgentSide(Table& table, const Shape& shape, Allocator& allocator, Listener listener);

  // Every message over a worker's line comes by here.
  void note(Rank rank, const FromWorker& message);
  // Returns false if the message must still go over the line.
  bool carry(Rank rank, const ToWorker& message);

  // Passes on the round buffers of the next turn, those of neighbouring ranks in one part where it
  // can.
  void collect();
  // Whether to do that now. Ask when the table rings and after any message. A turn is collected
  // in one go, unless some worker has used its line or is slow to come.
  bool is_due() const { return is_piecemeal_ || is_behind(); }
  // Whether all have posted while they waited for the last delivery. Then none of them has rung.
  bool is_behind() const;
  // Whether every worker has nothing to do but wait for a delivery that has not been made.
  bool keeps_all_waiting() const;

  // Tells of the worker that is furthest ahead of what was collected, if any is. Call it
  // every few milliseconds.
  void tell_lead();
  // Tells of this worker's lead, and of nothing more from it.
  void dismiss(Rank rank);

 private:
  struct Guest {
    std::uint64_t said = 0;
    Turn taken{};
    Table::Room delivery;
    std::vector<Rank> senders;  // the mates that have a parcel for it in this open round
    bool stands_aside = false;  // in this turn, so its delivery takes the line too
    bool gone = false;
  };

  Guest& guest(Rank rank) { return guests_[table_.ranks().offset(rank)]; }
  std::optional<RoundBuffer> take(Rank rank, Turn turn);
  from_worker::Send read_part(Rank rank, RoundBuffer round_buffer);
  void add_to(from_worker::Send& part, Rank rank, RoundBuffer round_buffer);
  Position read_position(const RoundBuffer& round_buffer) const;
  bool set_down(Rank rank, const to_worker::Deliver& delivery);
  void tell_lead_of(Rank rank);
  void refuse(Rank rank);

  Table& table_;
  const Shape& shape_;
  Range<Rank> pod_;
  Allocator& allocator_;
  Listener listener_;
  std::vector<Guest> guests_;
  Turn delivered_{};
  std::size_t served_ = 0;  // workers that have been given the turn after it
  Turn delivered_at_last_look_{};
  bool is_piecemeal_ = false;  // like the next, until the next delivery
  bool any_stands_aside_ = false;
};

}  // namespace polder
