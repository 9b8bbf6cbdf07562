// Cuts, delay and loss between agents, for `polder drill`. It needs no root, and for that it acts
// on whole frames, and leaves the control store's traffic alone.
#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <filesystem>
#include <random>

#include "protocol/io.hpp"

namespace polder {

// Names the file in which a drill keeps the network faults. Without it, agents filter nothing.
inline constexpr const char* kNetworkFaultsVariable = "POLDER_DRILL_NETWORK";

struct NetworkFaults {
  std::set<std::string> cut_off;  // these addresses reach only each other
  Duration delay{};
  double loss = 0;
  POLDER_FIELDS(cut_off, delay, loss)
};

void write_network_faults(const std::filesystem::path& file, const NetworkFaults& network_faults);

// Stands between one agent and its network.
class NetworkFaultFilter {
 public:
  using Sink = std::function<void(effect::Transmit)>;

  NetworkFaultFilter(asio::io_context& loop, std::filesystem::path file, const Member& self,
                     Sink sink);

  void send(effect::Transmit frame);

 private:
  void look_outside();
  void release_due_frames();

  std::filesystem::path file_;
  std::string address_;
  Sink sink_;
  std::mt19937_64 random_;
  NetworkFaults network_faults_;
  asio::steady_timer looking_;
  asio::steady_timer releasing_;
  std::deque<std::pair<Time, effect::Transmit>> delayed_;
};

}  // namespace polder
