// An agent's address is text: "10.0.0.7:7411", "[fd00::7]:7411" or "host7:7411".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace polder {

struct HostPort {
  std::string host;
  std::uint16_t port = 0;
};

std::string format_address(const HostPort& address);
std::optional<HostPort> parse_address(std::string_view address);

// The IP addresses of this machine's interfaces, loopback included, or of the one so named.
std::vector<std::string> local_ips(std::string_view interface = {});

// The IP address by which this machine would reach `host`, or none if the name is unknown or there
// is no route. Sends no packet to the host, but may block on a name lookup.
std::optional<std::string> local_ip_towards(const std::string& host);

std::string host_name();

// The IP address by which the `join` hosts reach this one. Throws UsageError if none is known.
std::string ip_towards(const std::vector<std::string>& join);

bool is_loopback(const std::string& host);

// Of the same kind as `ip_towards` would give on that host.
std::optional<std::string> ip_of(const std::string& host);

}  // namespace polder
