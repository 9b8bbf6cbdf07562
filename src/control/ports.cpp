#include "control/ports.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "control/control.hpp"
#include "control/timer.hpp"
#include "model/errors.hpp"
#include "os/net/address.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kScheme = "https://";
constexpr int kHighestBasePort = 65536 - kPortsPerAgent;

HostPort shifted(const std::string& address, int ports) {
  HostPort parts = parse_address(address).value();
  parts.port += ports;
  return parts;
}

}  // namespace

std::string complete_address(const std::string& text) {
  std::error_code not_ip;
  asio::ip::make_address(text, not_ip);
  auto parts = not_ip ? parse_address(text) : HostPort{text, kDefaultPort};
  if (!parts && (text.find(':') == std::string::npos || text.ends_with(']'))) {
    parts = parse_address(fmt::format("{}:{}", text, kDefaultPort));
  }
  const auto fits_a_url = [](unsigned char letter) {
    return std::isalnum(letter) || std::string_view(".-_:").find(letter) != std::string::npos;
  };
  if (!parts || parts->host.empty() || !std::ranges::all_of(parts->host, fits_a_url) ||
      parts->port == 0 || parts->port > kHighestBasePort) {
    throw UsageError(
        fmt::format("'{}' is not an address. Write HOST or HOST:PORT, with a port from 1 to {}.",
                    text, kHighestBasePort));
  }
  return format_address(*parts);
}

std::string host_of(const std::string& address) { return shifted(address, 0).host; }

std::string url_of(const std::string& address, Service service) {
  return std::string(kScheme) + format_address(shifted(address, static_cast<int>(service)));
}

std::string address_of(const std::string& url, Service service) {
  return format_address(shifted(url.substr(kScheme.size()), -static_cast<int>(service)));
}

asio::ip::tcp::acceptor listen_on(asio::io_context& loop, const std::string& address,
                                  Service service) {
  const HostPort parts = shifted(address, static_cast<int>(service));
  const Time deadline = now() + 1s;
  for (;;) {
    try {
      return {loop, {asio::ip::make_address(parts.host), parts.port}};
    } catch (const std::system_error& error) {
      if (error.code() != asio::error::address_in_use || now() > deadline) {
        throw PortUnavailable(fmt::format(
            "cannot listen on {}: {}. An agent needs {} free ports in a row; choose another port.",
            format_address(parts), error.code().message(), kPortsPerAgent));
      }
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace polder::control
