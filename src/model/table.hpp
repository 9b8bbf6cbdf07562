// The memory in which the workers of one seat meet for their pod's rounds.
//
// In each round a worker posts a round buffer with its part, from which its mates read their
// parcels. The agent is woken by the last to post, takes what is for other seats, and puts what has
// come from them in a round buffer for each worker. A table lasts as long as the processes that
// started with it.
#pragma once

#include <array>
#include <atomic>
#include <functional>

#include "model/round_buffer.hpp"
#include "model/shape.hpp"

namespace polder {

// Counts the pod's rounds at one table, from 1.
enum class Turn : std::uint64_t {};

// One process's view of a table. Subclasses know how to sleep and wake.
class Table {
 public:
  // A worker has at most so many round buffers in use, which bounds its lead over the rest of its
  // seat.
  static constexpr std::size_t kRoundBuffers = 8;

  // Only one process at a time moves a counter, and only forward.
  struct Counter {
    std::atomic<Turn> turn;
    std::atomic<std::uint32_t> sleepers;  // the subclass's to use
  };

  struct alignas(64) Desk {
    Counter posted;
    std::atomic<std::uint64_t> orders;  // SaveAt, RoomToSave and Demand, sent to this worker
    std::uint64_t delivery;             // where the agent's round buffer for it is
    std::array<std::uint64_t, kRoundBuffers> round_buffers;  // where its own are, by turn

    std::atomic<std::uint64_t> windows;  // where its windows are listed, or 0

    // For a channel that the agent does not watch: see os/ipc/envelope.hpp.
    std::atomic<bool> has_written;
    std::array<std::atomic<Round>, kMaxDepth> sent;  // over the channel, by level
  };

  // Where round buffers go.
  struct Room {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  // Makes a table of memory that is all zeros.
  static void lay(std::span<std::byte> memory, Range<Rank> ranks);

  explicit Table(std::span<std::byte> memory) : memory_(memory), ranks_(head().ranks) {}
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;
  virtual ~Table() = default;

  Range<Rank> ranks() const { return ranks_; }
  Desk& desk(Rank rank) const { return reinterpret_cast<Desk*>(&head() + 1)[ranks_.offset(rank)]; }
  Counter& delivered() const { return head().delivered; }

  // How many workers are waiting for that.
  std::atomic<std::uint32_t>& idlers() const { return head().idlers; }

  // If a whole pod sits here, each worker adds up an open round for itself once all have posted,
  // unless one stands aside. The work grows with the square of their number.
  bool serves_itself(const Shape& shape) const {
    return ranks_.count == shape.sizes.back() && ranks_.count <= kMostWhoServeThemselves;
  }
  Counter& all_posted() const { return head().all_posted; }  // moves only at such a table

  // The agent sets it every few milliseconds. Reading the system's would cost a crowded worker
  // more.
  std::atomic<Time>& clock() const { return head().clock; }

  // For `polder stop --finish`. A worker sets the first, and the agent the second.
  std::atomic<bool>& heeds_finish() const { return head().heeds_finish; }
  std::atomic<bool>& is_finishing() const { return head().is_finishing; }

  // Call it once in each turn. Returns whether all the other workers have.
  bool count_arrival(Turn turn) const {
    std::atomic<std::uint32_t>& arrivals = head().arrivals[index(turn) % kRoundBuffers];
    if (++arrivals < ranks_.count) return false;
    arrivals = 0;
    return true;
  }

  // Moves a room that is too small. The old one is never used again.
  void enlarge(Room& room, std::size_t size) const;

  // Zeros, for good. None if that would leave less than half of the table for round buffers.
  std::optional<std::uint64_t> reserve(std::uint64_t size, std::uint64_t alignment) const;

  // Empty unless all of them are in the table.
  std::span<std::byte> bytes_at(std::uint64_t offset, std::uint64_t size) const {
    const bool fits = offset <= memory_.size() && size <= memory_.size() - offset;
    return fits ? memory_.subspan(offset, size) : std::span<std::byte>();
  }

  // These throw Malformed.
  RoundBuffer round_buffer_at(std::uint64_t offset) const {
    if (offset >= memory_.size() || offset % RoundBuffer::kEmptyBytes != 0)
      throw Malformed("no round buffer");
    return RoundBuffer(memory_.subspan(offset));
  }
  RoundBuffer round_buffer_of(Rank rank, Turn turn) const {
    return round_buffer_at(desk(rank).round_buffers[index(turn) % kRoundBuffers]);
  }

  using Condition = std::function<bool()>;

  // Keeps the core until the condition holds, or the time has come. Simulated workers have none.
  virtual void spin(const Condition&, Time /*until*/) {}

  virtual void await(Counter& counter, const Condition& is_done) = 0;
  virtual void wake(Counter& counter) = 0;  // those who await it, to look again
  virtual void ring() = 0;                  // for the agent

 private:
  static constexpr std::size_t kMostWhoServeThemselves = 32;

  struct alignas(64) Head {
    Range<Rank> ranks;
    Counter delivered;
    std::atomic<std::uint32_t> idlers;
    std::atomic<Time> clock;
    std::atomic<bool> heeds_finish;
    std::atomic<bool> is_finishing;
    std::atomic<std::uint64_t> used_bytes;
    alignas(64) std::array<std::atomic<std::uint32_t>, kRoundBuffers> arrivals;
    alignas(64) Counter all_posted;
  };

  Head& head() const { return *reinterpret_cast<Head*>(memory_.data()); }

  std::span<std::byte> memory_;
  Range<Rank> ranks_;
};

}  // namespace polder
