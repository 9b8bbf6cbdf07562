#include "os/net/link_pool.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSweepEvery = 1s;
constexpr Duration kIdleAfter = 3min;
constexpr Duration kShunFor = 1s;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

LinkPool::LinkPool(asio::io_context& loop, Options options, Allocator& allocator, Handlers handlers)
    : loop_(loop),
      options_(std::move(options)),
      allocator_(allocator),
      handlers_(std::move(handlers)),
      sweeper_(loop) {}

void LinkPool::close() {
  for (auto& [address, peer] : peers_) {
    for (const Line& line : peer.lines) line.link->close();
  }
  peers_.clear();
  sweeper_.cancel();
}

void LinkPool::send(const std::string& address, Frame frame) {
  Peer& peer = peers_[address];
  if (peer.current != nullptr) return peer.current->send(std::move(frame));
  if (peer.waiting_bytes >= options_.queue_limit_bytes || now() < peer.shunned_until) {
    ++counters.frames_dropped;
    return;
  }
  peer.waiting_bytes += weight_of(frame);
  peer.waiting.push_back(std::move(frame));
  if (peer.lines.empty()) dial(address, peer);
}

void LinkPool::dial(const std::string& address, Peer& peer) {
  if (!std::exchange(peer.dialling, true)) handlers_.dial(address);
}

std::string LinkPool::redial(const std::string& address) {
  const auto found = peers_.find(address);
  if (found == peers_.end()) return "no link";
  Peer& peer = found->second;
  std::string state = fmt::format("the {} has {} frames waiting{}",
                                  options_.address > address ? "follower" : "chooser",
                                  peer.waiting.size(), peer.dialling ? " and is dialling" : "");
  for (const Line& line : std::exchange(peer.lines, {})) {
    state += fmt::format(". {} link: {}", line.link.get() == peer.current ? "Current" : "Other",
                         line.link->describe());
    line.link->close();
  }
  peer.current = nullptr;
  peer.dialling = false;  // that may be what is stuck
  dial(address, peer);
  return state;
}

void LinkPool::dialled(const std::string& address, Dialled result) {
  Peer& peer = peers_[address];
  peer.dialling = false;
  if (auto* connection = std::get_if<Connection>(&result)) {
    add_link(address, std::move(*connection));
    return choose(address, peer);
  }
  if (std::get<DialFailure>(result) == DialFailure::kStranger)
    peer.shunned_until = now() + kShunFor;
  if (peer.lines.empty()) drop_waiting(peer);
}

void LinkPool::accepted(Connection connection) {
  const Hello hello = connection.hello;
  if (hello.to == options_.address) {
    add_link(hello.from, std::move(connection));
    return choose(hello.from, peers_[hello.from]);
  }
  // The caller knows this machine by another name, so the two would not agree on who chooses. The
  // link is the caller's alone, and is filed under no address.
  add_link("", std::move(connection)).send({});
}

Link& LinkPool::add_link(const std::string& address, Connection connection) {
  // A link calls no handler once it is closed, and close() closes them all.
  Link::Handlers handlers{
      [this, address](Link& link, Frame frame) { received(address, link, std::move(frame)); },
      [this, address](Link& link, bool on_purpose) { ended(address, link, on_purpose); },
      [this, address] { handlers_.on_flow(address); }};
  const auto link =
      std::make_shared<Link>(loop_, std::move(connection), allocator_, options_.queue_limit_bytes,
                             counters, std::move(handlers));
  link->start();
  peers_[address].lines.push_back({link, now()});
  return *link;
}

// Says the choice again for every new link. If the peer dialled because it has lost the chosen
// link, this draws a reset, and the choice moves on.
void LinkPool::choose(const std::string& address, Peer& peer) {
  if (options_.address > address || peer.lines.empty()) return;
  if (peer.current == nullptr) use(peer, *peer.lines.back().link);
  peer.current->send({});
}

void LinkPool::use(Peer& peer, Link& link) {
  peer.current = &link;
  peer.waiting_bytes = 0;
  for (Frame& frame : std::exchange(peer.waiting, {})) link.send(std::move(frame));
}

void LinkPool::drop_waiting(Peer& peer) {
  peer.waiting_bytes = 0;
  counters.frames_dropped += std::exchange(peer.waiting, {}).size();
}

void LinkPool::received(const std::string& address, Link& link, Frame frame) {
  if (!frame.header.empty() || !frame.attachments.empty()) {
    return handlers_.on_frame(std::move(frame));
  }
  // A peer changes its choice only when it has lost the old link.
  if (options_.address > address) use(peers_[address], link);
}

void LinkPool::ended(const std::string& address, Link& link, bool on_purpose) {
  Peer& peer = peers_[address];
  if (peer.current == &link) peer.current = nullptr;
  std::erase_if(peer.lines, [&](const Line& line) { return line.link.get() == &link; });
  if (!peer.lines.empty()) {
    if (peer.current == nullptr) choose(address, peer);
  } else if (!on_purpose && !address.empty() && !std::exchange(peer.redialled, true)) {
    dial(address, peer);  // if the agent has died, the refusal says so
  } else if (!peer.dialling) {
    drop_waiting(peer);
  }
}

void LinkPool::sweep_later() {
  sweeper_.expires_after(kSweepEvery);
  sweeper_.async_wait([weak = weak_from_this()](std::error_code cancelled) {
    const auto self = weak.lock();
    if (cancelled || !self) return;
    for (auto& [address, peer] : self->peers_) self->sweep(address, peer);
    std::erase_if(self->peers_, [](const auto& entry) {
      const Peer& peer = entry.second;
      return peer.lines.empty() && !peer.dialling && now() >= peer.shunned_until;
    });
    self->sweep_later();
  });
}

void LinkPool::sweep(const std::string& address, Peer& peer) {
  peer.redialled = false;
  for (Line& line : peer.lines) {
    if (line.link->take_was_used()) line.used = now();
  }
  const auto idle = std::ranges::find_if(
      peer.lines, [](const Line& line) { return now() - line.used > kIdleAfter; });
  if (idle != peer.lines.end()) {
    const std::shared_ptr<Link> link = idle->link;
    link->say_goodbye();
    link->close();
    ended(address, *link, true);
  }
  // A chooser that has gone silent is only found out by sending to it.
  const bool unanswered = !peer.waiting.empty() && !peer.lines.empty();
  if (std::exchange(peer.unanswered, unanswered) && unanswered) use(peer, *peer.lines.back().link);
}

}  // namespace polder
