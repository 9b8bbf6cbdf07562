// The links of one lane: which to use for each peer, when to dial, and when to hang up.
#pragma once

#include <unordered_map>

#include "os/net/link.hpp"

namespace polder {

// Two machines often dial each other at once. Both should then use the same link, so that TCP's
// acknowledgements ride on data, and neither may change links later, as that could reorder frames.
// So the lower address chooses, and says so with an empty frame. The other follows.
//
// Everything here runs on the lane's own loop.
class LinkPool : public std::enable_shared_from_this<LinkPool> {
 public:
  struct Options {
    std::string address;
    std::size_t queue_limit_bytes = 0;  // for each peer
  };
  struct Handlers {
    std::function<void(const std::string& address)> dial;  // answered by dialled()
    std::function<void(Frame)> on_frame;
    std::function<void(const std::string& address)> on_flow;
  };

  LinkPool(asio::io_context& loop, Options options, Allocator& allocator, Handlers handlers);

  void start() { sweep_later(); }
  void close();

  void send(const std::string& address, Frame frame);
  void dialled(const std::string& address, Dialled result);
  void accepted(Connection connection);
  std::string redial(const std::string& address);  // as in Network

  LinkCounters counters;

 private:
  struct Line {
    std::shared_ptr<Link> link;
    Time used;
  };

  struct Peer {
    std::vector<Line> lines;
    Link* current = nullptr;     // one of `lines`
    std::vector<Frame> waiting;  // for `current`
    std::size_t waiting_bytes = 0;
    bool dialling = false;
    bool unanswered = false;  // at the last sweep, frames were waiting for its choice
    bool redialled = false;   // since the last sweep
    Time shunned_until;       // a stranger is not worth a handshake for every frame
  };

  void dial(const std::string& address, Peer& peer);
  Link& add_link(const std::string& address, Connection connection);
  void choose(const std::string& address, Peer& peer);
  void use(Peer& peer, Link& link);
  void drop_waiting(Peer& peer);
  void received(const std::string& address, Link& link, Frame frame);
  void ended(const std::string& address, Link& link, bool on_purpose);
  void sweep_later();
  void sweep(const std::string& address, Peer& peer);

  asio::io_context& loop_;
  Options options_;
  Allocator& allocator_;
  Handlers handlers_;
  asio::steady_timer sweeper_;
  std::unordered_map<std::string, Peer> peers_;
};

}  // namespace polder
