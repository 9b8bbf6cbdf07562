// A call's way between a Slurm trunk and a porter: mutual TLS, with a local socket at each end.
#pragma once

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/ssl/stream.hpp>

#include "os/net/tls.hpp"

namespace polder::remote {

using LocalSocket = asio::local::stream_protocol::socket;

class Tunnel {
 public:
  using Role = asio::ssl::stream_base::handshake_type;

  Tunnel(asio::ip::tcp::socket socket, const TlsContext& keys);

  // False if the other end is a stranger, or silent.
  asio::awaitable<bool> shake_hands(Role role);

  // Throws if the other end closes without a word.
  asio::awaitable<std::string> first_words();

  // These pass bytes both ways, beginning with what the caller has said so far. The first ends when
  // either end hangs up. The second waits for both, or the relay's last words might be dropped.
  asio::awaitable<void> carry_for(LocalSocket& caller, std::string said);
  asio::awaitable<void> carry_to(LocalSocket& relay, std::string said);

 private:
  asio::ssl::context context_;
  asio::ssl::stream<asio::ip::tcp::socket> stream_;
};

}  // namespace polder::remote
