#include "cli/remote/launch_tree.hpp"

#include <fmt/core.h>

#include <cmath>
#include <random>

#include "cli/remote/slurm.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

constexpr double kLeastLogins = 64;
constexpr std::size_t kHubsOfBlock = 3;  // one is in use at a time

}  // namespace

std::size_t block_size_for(std::size_t count, unsigned logins) {
  const auto all = static_cast<double>(count);
  const double blocks = logins > 0 ? logins : std::max(kLeastLogins, std::sqrt(all));
  return static_cast<std::size_t>(std::ceil(all / blocks));
}

LaunchTree::LaunchTree(const RunOptions& options, const Fleet& fleet)
    : ssh_(options.ssh), uses_slurm_(fleet.uses_slurm) {
  std::random_device random;
  name_ = fmt::format("polder-trunk-{:08x}{:08x}", random(), random());
  for (const AgentSlot& slot : fleet.slots) {
    const auto [place, is_new] = places_.try_emplace(slot.host.name, hosts_.size());
    if (is_new) hosts_.push_back(slot.host);
    agents_.resize(hosts_.size());
    ++agents_[place->second];
  }
  block_size_ = block_size_for(hosts_.size(), options.logins);
}

Words LaunchTree::login(std::size_t host, std::string_view command) const {
  return uses_slurm_ ? polder_over_slurm(hosts_[host], command)
                     : polder_over_ssh(ssh_, hosts_[host], command);
}

// Slurm kills all of a step when its task ends, so no agent runs in a hub's.
Route LaunchTree::through(std::size_t hub, std::size_t host) const {
  return {hub == host && !uses_slurm_ ? Words() : login(host, "relay"),
          fmt::format("{}-{}", name_, hub), login(hub, "hub")};
}

std::vector<Route> LaunchTree::routes_to(const std::string& host) const {
  const std::size_t place = places_.at(host);
  const std::size_t first = place - place % block_size_;
  // A hub would take `localhost` for itself.
  const std::size_t hubs = block_size_ > 1 && !is_loopback(host)
                               ? std::min({kHubsOfBlock, block_size_, hosts_.size() - first})
                               : 0;
  std::vector<Route> routes;
  for (std::size_t hub = first; hub < first + hubs; ++hub) routes.push_back(through(hub, place));
  const bool shares_login = place < first + hubs || (agents_[place] > 1 && !uses_slurm_);
  routes.push_back(shares_login ? through(place, place) : Route{.relay = login(place, "relay")});
  return routes;
}

}  // namespace polder::remote
