// The agent's end of the channel to one worker, and the record of what that worker has borrowed.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <deque>
#include <functional>
#include <unordered_map>

#include "model/worker_messages.hpp"
#include "os/descriptor.hpp"
#include "os/ipc/arena.hpp"
#include "os/ipc/envelope.hpp"

namespace polder {

// Keeps itself alive, and with it every loan, until the worker's socket closes. The kernel closes
// it only when no thread of the worker can write to the arena any more.
class AgentEnd : public std::enable_shared_from_this<AgentEnd> {
 public:
  struct Descriptors {
    Descriptor to_worker;
    Descriptor from_worker;
    Descriptor lifeline;
  };
  struct Handlers {
    std::function<void(FromWorker)> on_message;
    std::function<void()> on_garbled;  // the channel is shut afterwards
  };

  AgentEnd(asio::io_context& loop, Arena& arena, Descriptors descriptors, Handlers handlers);

  // Reads whatever comes from now on.
  void watch();
  // Until then, call this when there is something to read. Returns whether there may be more.
  bool fetch() { return read() && read(); }

  void send(const ToWorker& message);

  // Hands over all that the worker has said so far.
  void drain();

  // Cuts the lifeline, which kills the worker. No handler runs afterwards.
  void shut();
  bool is_shut() const { return !lifeline_; }

 private:
  struct Loan {
    Piece piece;
    std::uint32_t count = 0;
    bool blank = false;  // granted, and not yet seen in a message
  };
  using Loans = std::unordered_map<std::uint64_t, Loan>;  // by offset

  void await_input();
  bool read();
  std::optional<FromWorker> open(const Envelope& envelope);
  Loans::iterator find_loan(std::uint64_t offset);
  Piece resolve(const Reference& reference);
  Reference lend(Piece piece);
  void post(Envelope envelope);
  void write();

  Arena& arena_;
  Handlers handlers_;
  asio::posix::stream_descriptor to_worker_;
  asio::posix::stream_descriptor from_worker_;
  Descriptor unwatched_;  // the same socket, until it is watched
  Descriptor lifeline_;
  EnvelopeReader reader_;
  std::deque<std::string> unsent_;
  std::size_t sent_ = 0;  // of the first unsent envelope
  SlotCounts wanted_{};
  Loans loans_;
};

}  // namespace polder
