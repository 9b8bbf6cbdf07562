// Makes connections: TCP, the TLS handshake, and the dialler's hello. No frame passes here.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <variant>

#include "model/ids.hpp"
#include "model/lane.hpp"
#include "os/descriptor.hpp"
#include "os/net/address.hpp"
#include "os/net/lobby.hpp"
#include "os/net/tls.hpp"

namespace polder {

inline constexpr std::uint32_t kLinkVersion = 5;

struct Hello {
  std::uint32_t version = kLinkVersion;
  Lane lane{};
  std::string from;
  std::string to;           // as it was dialled
  std::uint8_t stripe = 0;  // which of the bulk lane's links
  POLDER_FIELDS(version, lane, from, to, stripe)
};

// A peer that has shown the job key. It belongs to no loop, so it can move to another thread.
struct Connection {
  Descriptor socket;
  std::unique_ptr<TlsSession> tls;
  Hello hello;
};

enum class DialFailure { kRefused, kStranger, kSilent };
using Dialled = std::variant<Connection, DialFailure>;

// Tries a few times. `done` runs once, on the loop.
void dial(asio::io_context& loop, const TlsContext& tls, Hello hello,
          std::function<void(Dialled)> done);

// Its loop must have stopped before it is destroyed.
class Listener {
 public:
  // Throws UsageError if it cannot listen.
  Listener(asio::io_context& loop, TlsContext tls, const HostPort& address,
           std::function<void(Connection)> on_connection);

  std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept();
  void greet(asio::ip::tcp::socket socket);

  TlsContext tls_;
  std::function<void(Connection)> on_connection_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  Lobby lobby_;
};

}  // namespace polder
