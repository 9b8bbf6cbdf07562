#pragma once

#include <deque>

#include "mpi/bsp/registrations.hpp"
#include "mpi/core/post.hpp"

namespace polder::mpi {

// One process's part of a BSPlib program, between bsp_begin and bsp_end.
class BspMachine {
 public:
  struct Message {
    std::span<char> tag;
    std::span<char> payload;
  };

  explicit BspMachine(Communicator processes) : processes_(std::move(processes)) {}

  const Communicator& processes() const { return processes_; }
  Registrations& registrations() { return registrations_; }

  void put(int process, const void* source, const void* area, int offset, int size);
  void get(int process, const void* area, int offset, void* target, int size);
  void send(int process, const void* tag, const void* payload, int size);
  int exchange_tag_size(int size);

  // Gets read before any put lands. Puts land in order of process, and then as they were made.
  void sync(bool is_last = false);

  // Its bytes are aligned for any type, and last until the next sync.
  const std::deque<Message>& queue() const { return queue_; }
  std::size_t queued_bytes() const { return queued_bytes_; }
  Message take();

 private:
  // The bytes of a put follow it, and so do those of a message. Each of these is padded.
  struct alignas(16) Order {
    enum class Kind : std::uint8_t { kPut, kGet, kSend };
    Kind kind{};
    int area = 0;
    int offset = 0;  // of a message, the size of its tag
    int size = 0;
  };
  using Batches = std::map<int, std::string>;  // by process

  std::string& add(int process, const Order& order);
  bool agree(bool is_last);  // returns whether anybody has called bsp_get
  void for_each_order(const auto& visit);
  void answer_gets();

  Communicator processes_;
  Registrations registrations_;
  Batches outgoing_;
  Batches incoming_;
  std::map<int, std::vector<std::span<char>>> get_targets_;  // by process
  std::deque<Message> queue_;
  std::size_t queued_bytes_ = 0;
  int tag_size_ = 0;
  int next_tag_size_ = 0;
  bool is_odd_superstep_ = false;
};

}  // namespace polder::mpi
