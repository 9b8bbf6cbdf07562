#include "cli/remote/transport/tunnel.hpp"

#include <netinet/tcp.h>

#include <asio/experimental/awaitable_operators.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
using namespace asio::experimental::awaitable_operators;

constexpr std::size_t kChunkBytes = 16384;  // of one TLS record
constexpr std::chrono::seconds kLongestSilence = 10s;

// Passes on the source's end too. What cannot be written is still read.
template <class Source, class Sink>
asio::awaitable<void> pour(Source& source, Sink& sink, std::string chunk) {
  for (std::error_code has_ended, ignored; !has_ended;) {
    co_await asio::async_write(sink, asio::buffer(chunk),
                               asio::redirect_error(asio::use_awaitable, ignored));
    chunk.resize(kChunkBytes);
    const std::size_t size = co_await source.async_read_some(
        asio::buffer(chunk), asio::redirect_error(asio::use_awaitable, has_ended));
    chunk.resize(size);
  }
  ::shutdown(sink.lowest_layer().native_handle(), SHUT_WR);
}

}  // namespace

Tunnel::Tunnel(asio::ip::tcp::socket socket, const TlsContext& keys)
    : context_(keys.share()), stream_(std::move(socket), context_) {}

asio::awaitable<bool> Tunnel::shake_hands(Role role) {
  asio::ip::tcp::socket& socket = stream_.next_layer();
  socket.set_option(asio::ip::tcp::no_delay(true));
  socket.set_option(asio::socket_base::keep_alive(true));
  const unsigned silence_ms = kLongestSilence / 1ms;
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &silence_ms,
               sizeof silence_ms);
  asio::steady_timer patience(socket.get_executor(), kLongestSilence);
  std::error_code error;
  const auto first =
      co_await (stream_.async_handshake(role, asio::redirect_error(asio::use_awaitable, error)) ||
                patience.async_wait(asio::use_awaitable));
  co_return first.index() == 0 && !error;
}

asio::awaitable<std::string> Tunnel::first_words() {
  std::string words(kChunkBytes, '\0');
  const std::size_t size =
      co_await stream_.async_read_some(asio::buffer(words), asio::use_awaitable);
  words.resize(size);
  co_return words;
}

asio::awaitable<void> Tunnel::carry_for(LocalSocket& caller, std::string said) {
  co_await (pour(caller, stream_, std::move(said)) || pour(stream_, caller, std::string()));
}

asio::awaitable<void> Tunnel::carry_to(LocalSocket& relay, std::string said) {
  co_await (pour(stream_, relay, std::move(said)) && pour(relay, stream_, std::string()));
}

}  // namespace polder::remote
