#include "cli/launch/network_choice.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <asio/ip/address.hpp>
#include <asio/ip/network_v4.hpp>
#include <asio/ip/network_v6.hpp>

#include "model/errors.hpp"
#include "os/net/address.hpp"

namespace polder {
namespace {

bool is_subnet(const std::string& network) { return network.find('/') != network.npos; }

// Throws if it is no subnet.
bool lies_in(const asio::ip::address& ip, const std::string& subnet) {
  if (subnet.find(':') == subnet.npos) {
    const auto wanted = asio::ip::make_network_v4(subnet).canonical();
    return ip.is_v4() &&
           asio::ip::make_network_v4(ip.to_v4(), wanted.prefix_length()).canonical() == wanted;
  }
  const auto wanted = asio::ip::make_network_v6(subnet).canonical();
  return ip.is_v6() &&
         asio::ip::make_network_v6(ip.to_v6(), wanted.prefix_length()).canonical() == wanted;
}

}  // namespace

std::string refusal_of_network(const std::string& network) try {
  if (is_subnet(network)) lies_in({}, network);
  return "";
} catch (const std::exception&) {
  return fmt::format("give an interface or a subnet, as in ib0 or 10.2.0.0/16, not '{}'", network);
}

std::string own_ip_on(const std::string& network) {
  std::vector<std::string> ips = local_ips(is_subnet(network) ? "" : network);
  std::erase_if(ips, [&](const std::string& text) {
    const asio::ip::address ip = asio::ip::make_address(text);
    return (ip.is_v6() && ip.to_v6().is_link_local()) ||
           (is_subnet(network) && !lies_in(ip, network));
  });
  std::ranges::stable_partition(ips, [](const std::string& ip) { return ip.find(':') == ip.npos; });
  if (!ips.empty()) return ips.front();
  throw UsageError(fmt::format("{} has no address on --network {}, only {}", host_name(), network,
                               fmt::join(local_ips(), ", ")));
}

}  // namespace polder
