#pragma once

#include <mpi.h>

#include <functional>
#include <span>
#include <vector>

#include "common/box.hpp"
#include "common/timing.hpp"

namespace bench {

// Between the fields and `values`, which holds one field's cells after another's.
void pack(std::span<const Field> fields, const Box& box, float* values);
void unpack(std::span<const Field> fields, const Box& box, const float* values);

// Brings a rank the ring around its block, in one message from each rank that owns a part of it.
class Exchange {
 public:
  Exchange(std::span<const Box> blocks, int rank, Index depth, std::size_t field_count);

  void start(std::span<const Field> fields);

  // MPI moves a long message only while it is being called, so call this often.
  void poll();

  // Waits for the ring, and calls `arrived` for each part of it.
  void finish(std::span<const Field> fields, const std::function<void(const Box&)>& arrived);

  // Waits for this rank's messages to leave.
  void drain();

 private:
  struct Message {
    int peer;
    Box box;
    std::vector<float> values;
  };

  std::vector<Message> incoming_;
  std::vector<Message> outgoing_;
  std::vector<MPI_Request> requests_;  // of the incoming messages, and then of the outgoing
  bool in_flight_ = false;
  Clock::time_point polled_;
};

}  // namespace bench
