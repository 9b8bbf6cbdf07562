#include "os/net/connect.hpp"

#include <fmt/core.h>
#include <netinet/tcp.h>

#include <asio/connect.hpp>
#include <asio/post.hpp>
#include <asio/write.hpp>

#include "model/codec.hpp"
#include "os/net/stripes.hpp"

namespace polder {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

// The kernel would repeat a lost SYN only after a second, and then ever more slowly.
constexpr std::array<Duration, 3> kConnectPatience{250ms, 500ms, 1s};
// A busy machine takes all its callers' handshakes a step at a time. Those who gave up would only
// begin again, and none would ever finish. The kernel's probes find a peer that is cut off sooner.
constexpr Duration kHandshakePatience = 60s;
constexpr std::size_t kMaxHelloBytes = 1024;

// How long data may go unacknowledged. A bulk receiver may also keep its window shut for this long.
constexpr std::chrono::milliseconds kStepPatience = 2s;
constexpr std::chrono::milliseconds kBulkPatience = 4s;

// From Linux 6.15. Older kernels refuse them, and keep their timeouts of 200 ms to 2 minutes.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kTcpRtoMinUs = 45;

bool set_option(int socket, int name, std::int64_t value) {
  const auto narrow = static_cast<int>(value);
  return ::setsockopt(socket, IPPROTO_TCP, name, &narrow, sizeof narrow) == 0;
}

void tune(int socket, Lane lane) {
  set_option(socket, TCP_NODELAY, 1);
  set_option(socket, TCP_USER_TIMEOUT,
             (lane == Lane::kStep ? kStepPatience : kBulkPatience).count());
  set_option(socket, kTcpRtoMaxMs, 1000);
  set_option(socket, kTcpRtoMinUs, 20'000);
  if (lane == Lane::kStep) {
    set_option(socket, kTcpRtoMinUs, 5'000);  // refused where that is under two clock ticks
    set_option(socket, TCP_THIN_LINEAR_TIMEOUTS, 1);
  }
}

// The connection then ends once the peer's host has been silent for the lane's patience.
void probe_while_idle(int socket, bool probes) {
  const int value = probes ? 1 : 0;
  set_option(socket, TCP_KEEPIDLE, 1);
  set_option(socket, TCP_KEEPINTVL, 1);
  ::setsockopt(socket, SOL_SOCKET, SO_KEEPALIVE, &value, sizeof value);
}

// Takes a connected socket through TLS and the hello, which the client says and the server hears.
class Handshake : public Lobby::Guest, public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(tcp::socket socket, const TlsContext& tls, std::optional<Hello> hello,
            std::function<void(Dialled)> done)
      : socket_(std::move(socket)),
        deadline_(socket_.get_executor(), kHandshakePatience),
        tls_(std::make_unique<TlsSession>(
            tls, hello ? TlsSession::Role::kClient : TlsSession::Role::kServer)),
        hello_(std::move(hello)),
        done_(std::move(done)) {}

  void start() {
    tune(socket_.native_handle(), hello_ ? hello_->lane : Lane::kBulk);
    probe_while_idle(socket_.native_handle(), true);
    deadline_.async_wait([weak = weak_from_this()](std::error_code) {
      if (const auto self = weak.lock()) self->hang_up();
    });
    step();
  }

  void hang_up() override { socket_.close(); }

 private:
  void step() {
    bool finished = false;
    try {
      finished = tls_->handshake() && (hello_ ? say_hello() : hear_hello());
    } catch (const Malformed&) {
      return done_(DialFailure::kStranger);
    }
    asio::async_write(
        socket_, asio::buffer(tls_->output()),
        [self = shared_from_this(), finished](std::error_code error, std::size_t size) {
          if (error || !self->socket_.is_open()) {
            return self->done_(DialFailure::kSilent);
          }
          self->tls_->output_sent(size);
          finished ? self->finish() : self->read();
        });
  }

  void read() {
    const std::span<std::byte> space = tls_->input_space();
    socket_.async_read_some(asio::buffer(space.data(), space.size()),
                            [self = shared_from_this()](std::error_code error, std::size_t size) {
                              if (error) return self->done_(DialFailure::kSilent);
                              self->tls_->input_filled(size);
                              self->step();
                            });
  }

  // The hello is one record of its own.
  bool say_hello() {
    const Frame frame = encode(*hello_);
    tls_->encrypt(std::as_bytes(std::span(frame.header)));
    tls_->seal();
    return true;
  }

  bool hear_hello() {
    std::array<char, kMaxHelloBytes> bytes{};
    const std::size_t size = tls_->decrypt(std::as_writable_bytes(std::span(bytes)));
    if (size == 0) return false;
    hello_ = decode<Hello>({bytes.data(), size});
    if (hello_->version != kLinkVersion || hello_->lane > Lane::kBulk ||
        hello_->stripe >= kMaxStripes) {
      throw Malformed("a peer speaks another version");
    }
    tune(socket_.native_handle(), hello_->lane);
    return true;
  }

  void finish() {
    probe_while_idle(socket_.native_handle(), false);
    done_(Connection{Descriptor(socket_.release()), std::move(tls_), *hello_});
  }

  tcp::socket socket_;
  asio::steady_timer deadline_;
  std::unique_ptr<TlsSession> tls_;
  std::optional<Hello> hello_;
  std::function<void(Dialled)> done_;
};

class Dial : public std::enable_shared_from_this<Dial> {
 public:
  Dial(asio::io_context& loop, TlsContext tls, Hello hello, std::function<void(Dialled)> done)
      : tls_(std::move(tls)),
        hello_(std::move(hello)),
        done_(std::move(done)),
        resolver_(loop),
        socket_(loop),
        deadline_(loop) {}

  void start() {
    const std::optional<HostPort> address = parse_address(hello_.to);
    if (!address) return done_(DialFailure::kSilent);
    // Names are looked up one after another, and an IP address must not wait for them.
    std::error_code is_name;
    endpoints_ = {{asio::ip::make_address(address->host, is_name), address->port}};
    if (!is_name) return connect();
    resolver_.async_resolve(address->host, std::to_string(address->port),
                            tcp::resolver::numeric_service,
                            [self = shared_from_this()](std::error_code error,
                                                        const tcp::resolver::results_type& found) {
                              if (error) return self->done_(DialFailure::kSilent);
                              self->endpoints_.assign(found.begin(), found.end());
                              self->connect();
                            });
  }

 private:
  void connect() {
    if (attempts_ == kConnectPatience.size()) return done_(DialFailure::kSilent);
    deadline_.expires_after(kConnectPatience[attempts_++]);
    deadline_.async_wait([self = shared_from_this()](std::error_code cancelled) {
      if (!cancelled) self->socket_.close();
    });
    asio::async_connect(socket_, endpoints_,
                        [self = shared_from_this()](std::error_code error, const tcp::endpoint&) {
                          self->connected(error);
                        });
  }

  void connected(std::error_code error) {
    deadline_.cancel();
    if (error == asio::error::connection_refused) return done_(DialFailure::kRefused);
    if (error || !socket_.is_open()) return connect();
    // A dying agent may still take a connection and then reset it. The next attempt is refused.
    const auto done = [self = shared_from_this()](Dialled result) {
      const auto* failure = std::get_if<DialFailure>(&result);
      if (failure != nullptr && *failure == DialFailure::kSilent) return self->connect();
      self->done_(std::move(result));
    };
    std::make_shared<Handshake>(std::move(socket_), tls_, hello_, done)->start();
  }

  TlsContext tls_;
  Hello hello_;
  std::function<void(Dialled)> done_;
  tcp::resolver resolver_;
  std::vector<tcp::endpoint> endpoints_;
  tcp::socket socket_;
  asio::steady_timer deadline_;
  std::size_t attempts_ = 0;
};

}  // namespace

void dial(asio::io_context& loop, const TlsContext& tls, Hello hello,
          std::function<void(Dialled)> done) {
  asio::post(loop, [&loop, tls, hello = std::move(hello), done = std::move(done)] {
    std::make_shared<Dial>(loop, tls, hello, done)->start();
  });
}

Listener::Listener(asio::io_context& loop, TlsContext tls, const HostPort& address,
                   std::function<void(Connection)> on_connection)
    : tls_(std::move(tls)),
      on_connection_(std::move(on_connection)),
      acceptor_(loop),
      pause_(loop) {
  try {
    acceptor_ = tcp::acceptor(loop, {asio::ip::make_address(address.host), address.port});
  } catch (const std::system_error& error) {
    const bool taken = error.code() == asio::error::address_in_use;
    throw PortUnavailable(
        fmt::format("cannot listen on {}: {}", format_address(address),
                    taken ? "the port is in use; stop what uses it, or choose another"
                          : error.code().message()));
  }
  accept();
}

void Listener::accept() {
  acceptor_.async_accept([this](std::error_code error, tcp::socket socket) {
    if (!error) {
      greet(std::move(socket));
      return accept();
    }
    pause_.expires_after(100ms);  // out of descriptors, most likely
    pause_.async_wait([this](std::error_code) { accept(); });
  });
}

void Listener::greet(tcp::socket socket) {
  const auto done = [this](Dialled result) {
    if (auto* connection = std::get_if<Connection>(&result)) on_connection_(std::move(*connection));
  };
  const auto handshake = std::make_shared<Handshake>(std::move(socket), tls_, std::nullopt, done);
  lobby_.enter(handshake);
  handshake->start();
}

}  // namespace polder
