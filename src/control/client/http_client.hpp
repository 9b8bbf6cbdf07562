// HTTP/1.1 over mutual TLS, through libcurl on an Asio loop.
#pragma once

#include <curl/curl.h>

#include <asio/posix/stream_descriptor.hpp>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "control/timer.hpp"
#include "os/net/job_key.hpp"

namespace polder::control {

struct HttpReply {
  std::optional<std::string> body;  // only with status 200
  std::string error;                // the body with any other
  bool refused = false;             // nothing listens there
  bool stranger = false;            // the handshake failed, as with another job key
};

// Callbacks run on the loop, never inside a call to this class.
class HttpClient {
  class Transfer;

 public:
  // Dropping it cancels the request, even from its own callback. It must not outlive the client.
  using Request = std::shared_ptr<Transfer>;
  using Done = std::function<void(HttpReply)>;
  using Received = std::function<void(std::string_view)>;

  HttpClient(asio::io_context& loop, IdentityFiles identity, Duration slack = {});

  // What a large fleet adds to the time limits of its store. To give up on a request is to close
  // its connection, so impatience with busy keepers would bury them in handshakes.
  Duration slack() const { return slack_; }
  Duration jitter();  // a random share of that

  asio::io_context& loop() const { return loop_; }

  // The timeout begins again with each step in opening a connection.
  [[nodiscard]] Request get(const std::string& url, Duration timeout, Done done);
  [[nodiscard]] Request post(const std::string& url, const std::string& body, Duration timeout,
                             Done done);

  // Passes on the reply as it comes, with no time limit.
  [[nodiscard]] Request stream(const std::string& url, const std::string& body, const char* header,
                               Received received, Done done);

  // Whether it still waits for its connection, which another would get no sooner.
  static bool is_shaking_hands(const Request& request);

 private:
  void watch_socket(curl_socket_t socket, int wanted);
  void set_timer(long milliseconds);
  void await_sockets();
  void drive(curl_socket_t socket);

  asio::io_context& loop_;
  IdentityFiles identity_;
  Duration slack_;
  std::minstd_rand random_{std::random_device()()};
  asio::posix::stream_descriptor epoll_;  // over all of libcurl's sockets
  Timer timer_;
  std::vector<std::weak_ptr<Transfer>> streams_with_news_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_;
};

}  // namespace polder::control
