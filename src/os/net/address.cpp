#include "os/net/address.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <netdb.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/host_name.hpp>
#include <asio/ip/udp.hpp>
#include <charconv>

#include "model/errors.hpp"
#include "os/descriptor.hpp"

namespace polder {

std::string format_address(const HostPort& address) {
  const bool is_v6 = address.host.find(':') != std::string::npos;
  return is_v6 ? fmt::format("[{}]:{}", address.host, address.port)
               : fmt::format("{}:{}", address.host, address.port);
}

std::optional<HostPort> parse_address(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return std::nullopt;
  }
  std::uint16_t port = 0;
  const char* const end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + colon + 1, end, port);
  if (host.empty() || parsed.ec != std::errc() || parsed.ptr != end) return std::nullopt;
  return HostPort{std::string(host), port};
}

std::vector<std::string> local_ips(std::string_view interface) {
  ifaddrs* first = nullptr;
  checked(::getifaddrs(&first), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first, &::freeifaddrs);
  std::vector<std::string> ips;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || (!interface.empty() && interface != entry->ifa_name))
      continue;
    const int family = entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    std::array<char, NI_MAXHOST> text{};
    const socklen_t size = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    ::getnameinfo(entry->ifa_addr, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
    ips.emplace_back(text.data(), std::strcspn(text.data(), "%"));  // without the scope
  }
  return ips;
}

namespace {

// IPv4 first, since an agent gives its peers one address, and some of them may have no IPv6.
std::vector<asio::ip::udp::endpoint> look_up(asio::io_context& loop, const std::string& host) {
  std::error_code unknown;
  const auto found = asio::ip::udp::resolver(loop).resolve(host, "9", {}, unknown);
  std::vector<asio::ip::udp::endpoint> endpoints(found.begin(), found.end());
  std::ranges::stable_partition(endpoints, [](const auto& one) { return one.address().is_v4(); });
  return endpoints;
}

}  // namespace

std::optional<std::string> ip_of(const std::string& host) {
  asio::io_context loop;
  const auto endpoints = look_up(loop, host);
  return endpoints.empty() ? std::nullopt : std::optional(endpoints.front().address().to_string());
}

std::optional<std::string> local_ip_towards(const std::string& host) {
  asio::io_context loop;
  std::error_code error;
  for (const auto& endpoint : look_up(loop, host)) {
    asio::ip::udp::socket socket(loop);
    socket.connect(endpoint, error);  // for UDP, this only picks a route
    if (!error) return socket.local_endpoint().address().to_string();
  }
  return std::nullopt;
}

std::string host_name() { return asio::ip::host_name(); }

bool is_loopback(const std::string& host) {
  std::error_code not_numeric;
  const auto ip = asio::ip::make_address(host, not_numeric);
  return not_numeric ? host == "localhost" : ip.is_loopback();
}

std::string ip_towards(const std::vector<std::string>& join) {
  std::optional<std::string> loopback;
  for (const std::string& entry : join) {
    const std::string host = parse_address(entry).value_or(HostPort{entry}).host;
    const auto ip = local_ip_towards(host);
    if (!ip) continue;
    if (!is_loopback(*ip)) return *ip;
    // Debian gives a host's own name a loopback address, which is of no use to other hosts. The
    // way to an address that is reserved for documentation is the default route.
    loopback = is_loopback(host) ? *ip : local_ip_towards("192.0.2.1").value_or(*ip);
  }
  if (loopback) return *loopback;
  throw UsageError(
      fmt::format("no route to any --join host ({}). Check the names, or pass --address",
                  fmt::join(join, ", ")));
}

}  // namespace polder
