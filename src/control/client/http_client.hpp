// HTTP/1.1 and gRPC over mutual TLS, through libcurl on an Asio loop.
#pragma once

#include <curl/curl.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/ssl/context.hpp>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/timer.hpp"
#include "os/net/job_key.hpp"

namespace polder::control {

struct HttpReply {
  std::optional<std::string> body;  // only with status 200
  bool refused = false;             // nothing listens there
  bool stranger = false;            // the handshake failed, as with another job key
};

// A handshake costs a server many times what a request does, so impatience never costs one. A
// request that is given up runs on unheard, and leaves its connection to the next. No connection to
// a server is opened while another is being opened. The kernel ends those whose packets are lost.
//
// Callbacks run on the loop, never inside a call to this class.
class HttpClient {
  class Transfer;

 public:
  // Dropping it ends its callbacks, even from one of them. It must not outlive the client.
  using Request = std::shared_ptr<Transfer>;
  using Done = std::function<void(HttpReply)>;
  using Received = std::function<void(std::string_view)>;

  // `declined` hears once of each reason for which a server refuses gRPC calls as too much for it.
  HttpClient(asio::io_context& loop, const IdentityFiles& identity, Received declined = {});
  ~HttpClient();

  asio::io_context& loop() const { return loop_; }

  // The timeout begins again with each step in opening a connection, and grows by the server's lag.
  // With none, the request lasts until it has made no step for half a minute.
  [[nodiscard]] Request get(const std::string& url, Duration timeout, Done done);
  [[nodiscard]] Request post(const std::string& url, const std::string& body, Duration timeout,
                             Done done);

  [[nodiscard]] Request call_grpc(const std::string& url, const std::string& body, Duration timeout,
                                  Done done);

  // Passes on the reply as it comes, with no time limit. To drop it is to close its connection.
  [[nodiscard]] Request stream_grpc(const std::string& url, const std::string& body,
                                    const char* header, Received received, Done done);

  // How long to allow for that server's load, by its last answer if that was just now.
  Duration lag(const std::string& url) const;

  // Whether that server still owes the answer to a request that was given up.
  bool is_behind(const std::string& url) const;

 private:
  struct Server {
    std::list<std::shared_ptr<Transfer>> transfers;  // oldest first
    Duration took{};                                 // for its last answer
    Time answered;
  };

  void admit_soon();
  void admit();
  void watch_socket(curl_socket_t socket, int wanted);
  void set_timer(long milliseconds);
  void await_sockets();
  void drive(curl_socket_t socket);

  asio::io_context& loop_;
  asio::ssl::context identity_{asio::ssl::context::tls_client};
  asio::posix::stream_descriptor epoll_;  // over all of libcurl's sockets
  Timer timer_;
  std::vector<std::weak_ptr<Transfer>> streams_with_news_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_;
  std::map<std::string, Server> servers_;  // by the start of their URLs
  Timer admission_;
  Received declined_;
  std::set<std::string> reasons_told_;
};

}  // namespace polder::control
