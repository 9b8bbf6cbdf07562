#include "control/discovery/greeter.hpp"

#include <fmt/format.h>

#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/write.hpp>

#include "control/ports.hpp"
#include "model/codec.hpp"
#include "os/net/openssl.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr std::size_t kMaxRequestBytes = 64 << 10;
constexpr Duration kIdleLimit = 10s;
constexpr Duration kHandshakeLimit = 60s;  // a caller who is turned away only begins again
constexpr std::string_view kLengthHeader = "Content-Length: ";

std::optional<Greeting> read_greeting(std::string_view bytes) {
  try {
    return decode<Greeting>(bytes);
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

}  // namespace

// Speaks just the HTTP that greet() does. Its pending operation keeps it alive, so any error
// closes the connection.
class Greeter::Caller : public Lobby::Guest, public std::enable_shared_from_this<Caller> {
 public:
  Caller(Greeter& greeter, tcp::socket socket)
      : greeter_(greeter), stream_(std::move(socket), greeter.tls_), idle_(greeter.http_.loop()) {}

  void start() {
    std::error_code ignored;
    stream_.next_layer().set_option(tcp::no_delay(true), ignored);
    limit_idleness(kHandshakeLimit);
    greeter_.lobby_.enter(shared_from_this());
    stream_.async_handshake(asio::ssl::stream_base::server,
                            [self = shared_from_this()](std::error_code error) {
                              if (error) return;
                              self->greeter_.lobby_.leave(*self);
                              self->read_head(0);
                            });
  }

  void hang_up() override {
    std::error_code ignored;
    stream_.next_layer().close(ignored);
  }

 private:
  auto then(void (Caller::*next)(std::size_t)) {
    return [self = shared_from_this(), next](std::error_code error, std::size_t size) {
      if (!error) std::invoke(next, self, size);
    };
  }

  void limit_idleness(Duration limit) {
    idle_.start(limit, [this] { hang_up(); });
  }

  void read_head(std::size_t) {
    limit_idleness(kIdleLimit);
    buffer_.clear();
    asio::async_read_until(stream_, asio::dynamic_buffer(buffer_, kMaxRequestBytes), "\r\n\r\n",
                           then(&Caller::read_body));
  }

  void read_body(std::size_t head_size) {
    const std::size_t header = buffer_.find(kLengthHeader);
    if (header >= head_size) return;
    const std::size_t length = std::strtoul(&buffer_[header + kLengthHeader.size()], nullptr, 10);
    buffer_.erase(0, head_size);
    const std::size_t received = buffer_.size();
    if (length < received || length > kMaxRequestBytes) return;
    buffer_.resize(length);
    asio::async_read(stream_, asio::buffer(buffer_) + received, then(&Caller::answer));
  }

  void answer(std::size_t) {
    const auto greeting = read_greeting(buffer_);
    if (!greeting) return;
    greeter_.greeted_(*greeting);
    const std::string body = encode(greeter_.own_).header;
    buffer_ = fmt::format("HTTP/1.1 200 OK\r\n{}{}\r\n\r\n{}", kLengthHeader, body.size(), body);
    asio::async_write(stream_, asio::buffer(buffer_), then(&Caller::read_head));
  }

  Greeter& greeter_;
  asio::ssl::stream<tcp::socket> stream_;
  Timer idle_;
  std::string buffer_;
};

Greeter::Greeter(HttpClient& http, tcp::acceptor acceptor, const IdentityFiles& identity,
                 const Greeting& own, std::function<void(const Greeting&)> greeted)
    : http_(http),
      acceptor_(std::move(acceptor)),
      own_(own),
      greeted_(std::move(greeted)),
      retry_(http.loop()) {
  tls_.use_certificate_chain_file(identity.certificate);
  tls_.use_private_key_file(identity.private_key, asio::ssl::context::pem);
  tls_.load_verify_file(identity.authority);
  tls_.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set1_groups_list(tls_.native_handle(), openssl::kKeyExchanges);
  SSL_CTX_set_num_tickets(tls_.native_handle(), 0);
  accept();
}

void Greeter::accept() {
  acceptor_.async_accept([this](std::error_code error, tcp::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (error) return retry_.start(100ms, [this] { accept(); });  // as when out of descriptors
    std::make_shared<Caller>(*this, std::move(socket))->start();
    accept();
  });
}

HttpClient::Request Greeter::greet(const std::string& address, Duration timeout,
                                   std::function<void(Answer)> answered) {
  return http_.post(
      url_of(address, Service::kGreeter), encode(own_).header, timeout,
      [answered = std::move(answered)](const HttpReply& reply) {
        answered({reply.body ? read_greeting(*reply.body) : std::nullopt, reply.stranger});
      });
}

}  // namespace polder::control
