// The memory that an agent shares with its workers: one sparse file that all of them map.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <thread>

#include "model/bytes.hpp"
#include "os/ipc/shared_memory.hpp"

namespace polder {

// Only the agent allocates. Thread-safe, and pieces may outlive it.
class Arena : public Allocator {
 public:
  Arena();

  // Sizes below kMinAttachedBytes are never passed by reference, so they come from the heap.
  std::shared_ptr<Buffer> allocate(std::size_t size) override;

  std::uint64_t bytes_in_use() const;
  std::uint64_t bytes_free() const;  // still backed by memory, and ready for reuse

  // Gives the system the memory that has stayed free since the previous call. Call it from one
  // thread, about once a minute: what a job reuses more often than that is never faulted in twice.
  // Freeing a GiB takes a third of a second, so the work goes on in the background.
  void trim();

  // Backs so many bytes of the largest slots, in the background, and spares them in trim(). Zero
  // ends both. Call it from the thread that calls trim().
  void keep_ready(std::uint64_t bytes);

  // A whole slot for a worker to fill. Its pages are untouched, so the worker pays for the faults.
  struct Reservation {
    Slot slot;
    Piece holder;
  };
  Reservation reserve(std::size_t size_class);

  int descriptor() const;
  std::optional<std::uint64_t> offset_of(const Buffer& buffer) const;

 private:
  class Pool;
  class Lease;
  std::shared_ptr<Pool> pool_;
  std::jthread trimmer_;
  std::size_t ready_slots_ = 0;
  std::jthread warmer_;
};

}  // namespace polder
