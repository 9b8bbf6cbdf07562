// Exchanges greetings with other agents that hold the job key.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/ssl/context.hpp>

#include "control/client/http_client.hpp"
#include "control/discovery/greeting.hpp"
#include "os/net/lobby.hpp"

namespace polder::control {

class Greeter {
 public:
  struct Answer {
    std::optional<Greeting> greeting;
    bool stranger = false;  // what listens there has another job key
  };

  // `own` is read afresh for each exchange. `greeted` hears every agent that calls this one.
  Greeter(HttpClient& http, asio::ip::tcp::acceptor acceptor, const IdentityFiles& identity,
          const Greeting& own, std::function<void(const Greeting&)> greeted);

  [[nodiscard]] HttpClient::Request greet(const std::string& address, Duration timeout,
                                          std::function<void(Answer)> answered);

 private:
  class Caller;
  void accept();

  HttpClient& http_;
  asio::ip::tcp::acceptor acceptor_;
  asio::ssl::context tls_{asio::ssl::context::tlsv13_server};
  const Greeting& own_;
  std::function<void(const Greeting&)> greeted_;
  Lobby lobby_;
  Timer retry_;
};

}  // namespace polder::control
