// A tile whose buffers lie in its seat's table, so that the seat's other workers and its agent read
// it in place. See journal/windows.md.
#pragma once

#include "model/table.hpp"

namespace polder {

// The owner says after each round of the pod which buffer has that round's values, and leaves it
// alone until all have sent the next. It may move the window once in between, to an equal copy.
class Window {
 public:
  // The owner's, for the array of that number, unless it has none open.
  static std::optional<Window> find(const Table& table, Rank owner, std::size_t array);

  // For the owner. None if the table has no room for two buffers of `bytes` each.
  static std::optional<Window> open(Table& table, Rank owner, std::size_t array,
                                    std::uint64_t bytes);
  std::span<std::byte> buffer(std::size_t which) const;  // 0 or 1
  void close() const { state_->bytes = 0; }

  // Null says that the agent has this round. Returns whether the agent must be woken.
  bool show(Round round, const std::byte* buffer) const;
  void move_to(const std::byte* copy) const { state_->shown = offset_of(copy); }

  // For readers. The counter reaches a round when the owner calls show().
  Table::Counter& rounds() const { return state_->rounds; }
  bool shows(Round round) const { return rounds().turn == Turn{index(round)} && !cells().empty(); }
  // For the agent. If this is true, the owner will wake it.
  bool await(Round round) const;

  // What was read from these is good if they are still the same afterwards.
  Bytes cells() const;
  bool still_has(Bytes read) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return cells().data() == read.data();
  }

 private:
  struct alignas(64) State {
    Table::Counter rounds;
    std::atomic<std::uint64_t> bytes;  // of each buffer, or 0 while it is closed
    std::atomic<std::uint64_t> shown;  // the offset of one of them, or 0
    std::atomic<bool> is_awaited;
    std::uint64_t first_buffer;
  };

  Window(const Table& table, State& state) : table_(&table), state_(&state) {}
  static State* state_of(const Table& table, Rank owner, std::size_t array);
  std::uint64_t offset_of(const std::byte* buffer) const;

  const Table* table_;
  State* state_;
};

}  // namespace polder
