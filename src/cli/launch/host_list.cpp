#include "cli/launch/host_list.hpp"

#include <algorithm>
#include <fstream>

#include "control/ports.hpp"
#include "os/net/address.hpp"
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

}  // namespace

void place_among_hosts(AgentOptions& agent, const RunOptions& options) {
  const std::size_t pods = agent.settings.shape.pod_count();
  std::optional<std::size_t> number = options.host_number;
  std::vector<std::string> block = options.block;
  if (!options.peer_file.empty()) {
    std::vector<std::string> hosts;
    std::ifstream file(options.peer_file);
    for (std::string entry; file >> entry;) hosts.push_back(entry);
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
