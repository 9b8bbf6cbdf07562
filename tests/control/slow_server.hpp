// Stands in for a busy keeper. It counts the requests that it gets, by their heads.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/read_until.hpp>
#include <asio/ssl.hpp>
#include <asio/write.hpp>
#include <list>

#include "control/timer.hpp"
#include "os/net/job_key.hpp"

namespace polder::control {

// Its loop must not run once it is destroyed.
class SlowServer {
 public:
  SlowServer(asio::io_context& loop, asio::ip::tcp::acceptor acceptor,
             const IdentityFiles& identity)
      : loop_(loop), acceptor_(std::move(acceptor)) {
    tls_.use_certificate_chain_file(identity.certificate);
    tls_.use_private_key_file(identity.private_key, asio::ssl::context::pem);
    accept();
  }

  Duration delay{};
  std::string answer = "HTTP/1.1 200 OK\r\nContent-Length: 13\r\n\r\n{\"header\":{}}";
  int connections = 0;
  int requests = 0;

 private:
  struct Caller {
    asio::ssl::stream<asio::ip::tcp::socket> stream;
    Timer timer;
    std::string request;
  };

  void accept() {
    acceptor_.async_accept([this](std::error_code error, asio::ip::tcp::socket socket) {
      if (error) return;
      ++connections;
      Caller& caller = callers_.emplace_back(Caller{{std::move(socket), tls_}, Timer(loop_), ""});
      caller.stream.async_handshake(asio::ssl::stream_base::server,
                                    [&, this](std::error_code) { serve(caller); });
      accept();
    });
  }

  void serve(Caller& caller) {
    caller.request.clear();
    const auto heard = [&, this](std::error_code error, std::size_t) {
      if (error) return;
      ++requests;
      caller.timer.start(delay, [&, this] {
        asio::write(caller.stream, asio::buffer(answer), error_);
        serve(caller);
      });
    };
    asio::async_read_until(caller.stream, asio::dynamic_buffer(caller.request), "\r\n\r\n", heard);
  }

  asio::io_context& loop_;
  asio::ip::tcp::acceptor acceptor_;
  asio::ssl::context tls_{asio::ssl::context::tls_server};
  std::list<Caller> callers_;
  std::error_code error_;
};

}  // namespace polder::control
