#pragma once

#include <array>
#include <list>
#include <set>
#include <unordered_map>

#include "protocol/io.hpp"
#include "world/clock.hpp"
#include "world/crowding.hpp"
#include "world/host.hpp"

namespace polder::sim {

class World;

inline std::uint64_t size_of(const Frame& frame) {
  return frame.header.size() + polder::size_of(frame.attachments);
}

// Separates some hosts from all the others.
struct Cut {
  std::set<std::size_t> hosts;
  bool stops_outbound = true;
  bool stops_inbound = true;
  bool buffers = false;  // frames arrive when it heals, as over TCP, and are not lost
  Time heals;
};

// Loses frames in one direction, until the next run at the latest.
struct BrokenLink {
  std::size_t from = 0;
  std::size_t to = 0;
  std::uint64_t most_bytes = 0;  // of a frame that gets through
  Time heals = Time::max();
};

class Network {
 public:
  explicit Network(World& world) : world_(world) {}

  void transmit(Agent& sender, effect::Transmit transmit);

  void add(Cut cut) { cuts_.push_back(std::move(cut)); }
  void add(BrokenLink link) { broken_links_.push_back(link); }
  // Bytes keep coming in the bulk lane, but no frame is whole before `until`.
  void congest(Host& from, Host& to, Time until);
  void heal();
  bool is_cut() const;
  bool joins(const Host& a, const Host& b) const { return !cut(a, b) && !cut(b, a); }

  std::optional<Crowding> crowding;  // in place of the weather's cost of a message

 private:
  // As over TCP, a link whose packet is dropped holds back all that follows, until it is reset.
  struct Held {
    Time since;
    std::vector<std::pair<Agent*, effect::Transmit>> frames;
  };

  bool drops(const Host& one, const Host& other) const;
  void retry(const Host& from, const Host& to, Duration after);
  void send(Agent& sender, effect::Transmit transmit);
  const Cut* cut(const Host& from, const Host& to) const;
  bool loses(const Host& from, const Host& to, const Frame& frame) const;
  Duration delay(const Host& from, const Host& to, Lane lane, Time departure);
  // Returns when that is done.
  Time work_on_message(const Host& host, const Host& peer, const Frame& frame);
  void arrive(Agent& sender, Host& to, Frame frame);

  World& world_;
  std::unordered_map<std::uint64_t, Held> held_;  // by link
  std::list<Cut> cuts_;
  std::vector<BrokenLink> broken_links_;
  std::map<std::pair<std::size_t, std::size_t>, Time> congested_until_;
  std::unordered_map<std::uint64_t, std::array<Time, 2>> last_arrival_;  // by link, then lane
  std::unordered_map<std::size_t, Time> busy_until_;                     // by host
};

}  // namespace polder::sim
