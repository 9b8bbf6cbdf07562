// Takes calls to this machine's member of the store. Those that come while a request is under way
// share the next, since a request costs etcd far more than a key does.
#pragma once

#include <list>

#include "control/client/key_value_api.hpp"

namespace polder::control {

// It tries each call once, and its callers repeat them.
class MemberClient {
 public:
  using Replied = std::function<void(std::vector<store::Reply>)>;  // must not destroy the client

  MemberClient(HttpClient& http, const std::string& address, StoreId store, Replied replied);

  void call(std::vector<store::Call> calls);

 private:
  struct Batch {
    std::vector<store::Call> calls;
    Time overdue;
    HttpClient::Request request;
  };

  // Listings go apart from writes, as they need not pass through the store's log.
  struct Queue {
    explicit Queue(asio::io_context& loop) : next(loop) {}

    std::map<store::CallId, store::Call> waiting;
    std::list<Batch> under_way;
    Timer next;
  };

  static std::vector<store::Call> take_batch(Queue& queue);
  void send(Queue& queue);

  KeyValueApi member_;
  Replied replied_;
  Queue writes_;
  Queue listings_;
};

}  // namespace polder::control
