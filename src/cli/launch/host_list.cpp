#include "cli/launch/host_list.hpp"

#include <algorithm>
#include <fstream>
#include <numeric>

#include "control/ports.hpp"
#include "os/net/address.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/store/uplinks.hpp"

namespace polder {
namespace {

HostPort parts_of(const std::string& entry) {
  return parse_address(control::complete_address(entry)).value();
}

// By its address or its host's name, since looking up all names would take long.
std::optional<std::size_t> find_self(const std::vector<std::string>& hosts, const Member& self) {
  const HostPort own = parse_address(self.address).value();
  const std::string name = host_name();
  const auto found = std::ranges::find_if(hosts, [&](const std::string& entry) {
    const HostPort named = parts_of(entry);
    return named.port == own.port && (named.host == own.host || named.host == name);
  });
  return found == hosts.end() ? std::nullopt : std::optional<std::size_t>(found - hosts.begin());
}

std::vector<std::string> read_hosts(const RunOptions& options, const Settings& settings) {
  std::vector<std::string> listed;
  std::ifstream file(options.peer_file);
  for (std::string entry; file >> entry;) listed.push_back(control::complete_address(entry));
  std::vector<std::size_t> founders;
  for (const std::string& host : options.join) {
    const auto found = std::ranges::find(listed, control::complete_address(host));
    if (found != listed.end() && founders.size() < founders_for(settings))
      founders.push_back(found - listed.begin());
  }
  std::vector<std::string> hosts;
  for (const std::size_t host : dealing_order(listed.size(), founders, settings))
    hosts.push_back(listed[host]);
  return hosts;
}

}  // namespace

std::vector<std::size_t> dealing_order(std::size_t hosts, const std::vector<std::size_t>& founders,
                                       const Settings& settings) {
  std::vector<std::size_t> order(hosts);
  std::iota(order.begin(), order.end(), 0);
  const std::size_t seats = Seating(settings.shape, settings.machines).machine_count(Pod{0});
  if (hosts < settings.machines || seats < store::kEnvoys + kDomains) return order;
  const std::vector<std::size_t> places = keepers_places(seats);
  for (std::size_t at = 0; at < founders.size(); ++at)
    std::swap(*std::ranges::find(order, founders[at]),
              order[places[at] * settings.shape.pod_count()]);
  return order;
}

void place_among_hosts(AgentOptions& agent, const RunOptions& options) {
  const std::size_t pods = agent.settings.shape.pod_count();
  std::optional<std::size_t> number = options.host_number;
  std::vector<std::string> block = options.block;
  if (!options.peer_file.empty()) {
    const std::vector<std::string> hosts = read_hosts(options, agent.settings);
    number = find_self(hosts, agent.member);
    // A spare that is not on the list is best served by any block.
    const std::size_t any = std::hash<std::string>()(agent.member.address);
    block = store::block_of(number.value_or(any), hosts, pods);
  }
  block.resize(std::min(block.size(), kMostEnvoys));
  for (std::string& entry : block) {
    const HostPort named = parts_of(entry);
    entry = format_address({ip_of(named.host).value_or(named.host), named.port});
  }
  if (number && *number / pods < block.size()) block[*number / pods] = agent.member.address;
  agent.host_number = number;
  agent.block = std::move(block);
}

}  // namespace polder
