// Frames in both directions over one connection.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <atomic>
#include <functional>

#include "os/net/connect.hpp"
#include "os/net/framing.hpp"

namespace polder {

// Of one lane. Any thread may read them.
struct LinkCounters {
  std::atomic<std::uint64_t> bytes_sent = 0;
  std::atomic<std::uint64_t> bytes_received = 0;
  std::atomic<std::uint64_t> frames_dropped = 0;
  std::atomic<std::uint64_t> links = 0;
};

// Does a bounded amount of work in each turn, so that links on one loop take turns.
class Link : public std::enable_shared_from_this<Link> {
 public:
  // They run from the loop, and never once the link is closed.
  struct Handlers {
    std::function<void(Link&, Frame)> on_frame;
    std::function<void(Link&, bool on_purpose)> on_end;
    std::function<void()> on_flow;  // as in Network
  };

  Link(asio::io_context& loop, Connection connection, Allocator& allocator,
       std::size_t queue_limit_bytes, LinkCounters& counters, Handlers handlers);

  void start();
  void send(Frame frame);  // written once the running handler has returned

  // A goodbye tells the peer that this machine is still there.
  void say_goodbye();
  void close();

  std::string describe();  // for whoever must find out why it was stuck

  bool take_was_used() { return std::exchange(was_used_, false); }

 private:
  void receive();
  void note_bytes(std::size_t size);
  void write_soon();
  void write();
  void encrypt_some();
  bool write_output();
  void fail();

  asio::io_context& loop_;
  asio::posix::stream_descriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  FrameReader reader_;
  FrameWriter writer_;
  LinkCounters& counters_;
  Handlers handlers_;
  std::size_t bytes_of_frame_ = 0;  // that is being read
  Time next_flow_notice_;
  bool will_write_ = false;
  bool is_reading_ = false;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t bytes_received_ = 0;
  bool was_used_ = true;
};

}  // namespace polder
