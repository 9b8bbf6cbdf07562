// Every machine is known by its agent's address, and its other ports follow from that.
#pragma once

#include <asio/ip/tcp.hpp>
#include <string>

namespace polder::control {

enum class Service : std::uint16_t { kGreeter = 1, kEtcdClients = 2, kEtcdPeers = 3 };

// Adds the default port if there is none. Throws UsageError if it is no address.
std::string complete_address(const std::string& text);

std::string host_of(const std::string& address);
std::string url_of(const std::string& address, Service service);
std::string address_of(const std::string& url, Service service);  // undoes url_of

// Throws UsageError if the port stays in use for longer than a dying process would hold it.
asio::ip::tcp::acceptor listen_on(asio::io_context& loop, const std::string& address,
                                  Service service);

}  // namespace polder::control
