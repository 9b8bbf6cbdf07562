#include "cli/remote/launch_tree.hpp"

#include <fmt/core.h>

#include <cmath>
#include <random>

#include "cli/remote/slurm.hpp"
#include "cli/remote/transport/slurm_trunk.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

constexpr double kLeastLogins = 64;
constexpr std::size_t kHubsOfBlock = 3;  // one is in use at a time
constexpr std::size_t kNodesOfStep = 64;

// That no other launch has.
std::string new_name() {
  std::random_device random;
  return fmt::format("polder-trunk-{:08x}{:08x}", random(), random());
}

}  // namespace

std::size_t block_size_for(std::size_t count, unsigned logins) {
  const auto all = static_cast<double>(count);
  const double blocks = logins > 0 ? logins : std::max(kLeastLogins, std::sqrt(all));
  return static_cast<std::size_t>(std::ceil(all / blocks));
}

LaunchTree::LaunchTree(const RunOptions& options, const Fleet& fleet)
    : ssh_(options.ssh), uses_slurm_(fleet.uses_slurm), name_(new_name()) {
  for (const AgentSlot& slot : fleet.slots) {
    const auto [place, is_new] = places_.try_emplace(slot.host.name, hosts_.size());
    if (is_new) hosts_.push_back(slot.host);
    agents_.resize(hosts_.size());
    ++agents_[place->second];
  }
  block_size_ = block_size_for(hosts_.size(), options.logins);
  if (uses_slurm_) share_out_steps(fleet, options.logins > 0 ? block_size_ : kNodesOfStep);
}

// By name, so that a survey and the run after it have the same blocks, whatever their order. A node
// that was silent might hold up its block's step.
void LaunchTree::share_out_steps(const Fleet& fleet, std::size_t most_nodes) {
  std::map<std::string, Host> nodes;
  for (const AgentSlot& slot : fleet.slots) {
    if (!slot.was_silent) nodes.try_emplace(slot.host.name, slot.host);
  }
  for (const auto& [name, node] : nodes) {
    auto step = std::ranges::find_if(steps_, [&](const std::vector<Host>& block) {
      return block.size() < most_nodes && can_share_a_step(block.front(), node);
    });
    if (step == steps_.end()) step = steps_.emplace(step);
    step->push_back(node);
    step_of_[name] = step - steps_.begin();
  }
}

Route LaunchTree::through(std::size_t hub, std::size_t host) const {
  Words holder = polder_over_ssh(ssh_, hosts_[hub], "hub");
  holder.insert(holder.begin(), {"trunk", "--"});
  return {hub == host ? Words() : polder_over_ssh(ssh_, hosts_[host], "relay"),
          fmt::format("{}-{}", name_, hub), holder};
}

// The last has a step of its own.
std::vector<Route> LaunchTree::routes_over_slurm(const Host& node) const {
  static const std::string name = new_name();  // so that a survey's step can serve the run too
  std::vector<Route> routes;
  if (const auto step = step_of_.find(node.name); step != step_of_.end())
    routes.push_back(route_to_porter(name, steps_[step->second], node));
  routes.push_back({.relay = polder_over_slurm({&node, 1}, "relay")});
  return routes;
}

std::vector<Route> LaunchTree::routes_to(const std::string& host) const {
  const std::size_t place = places_.at(host);
  if (uses_slurm_) return routes_over_slurm(hosts_[place]);
  const std::size_t first = place - place % block_size_;
  // A hub would take `localhost` for itself.
  const std::size_t hubs = block_size_ > 1 && !is_loopback(host)
                               ? std::min({kHubsOfBlock, block_size_, hosts_.size() - first})
                               : 0;
  std::vector<Route> routes;
  for (std::size_t hub = first; hub < first + hubs; ++hub) routes.push_back(through(hub, place));
  const bool shares_login = place < first + hubs || agents_[place] > 1;
  routes.push_back(shares_login ? through(place, place)
                                : Route{.relay = polder_over_ssh(ssh_, hosts_[place], "relay")});
  return routes;
}

}  // namespace polder::remote
