// Reports every change under kWatchedPrefix, whatever becomes of the keepers.
#pragma once

#include <array>

#include "control/client/store_client.hpp"

namespace polder::control {

// It listens to two keepers at once, so one that dies or freezes delays no news at all.
class StoreWatch {
 public:
  // None may destroy the watch.
  struct Handlers {
    std::function<void()> connected;  // once, before any change
    std::function<void(StoreEntry)> changed;
    std::function<void()> lost;  // repeatedly, while no keeper on the keeper list can be heard
  };

  // Connections that are not urgent wait for `turn`. A fleet that made them all at once would keep
  // etcd so busy with handshakes that it lost its leader.
  StoreWatch(StoreClient& client, Duration turn, Handlers handlers);

  // Call when the client has a new keeper list.
  void follow_keeper_list();

  // Reads what has changed, without waiting to be told.
  void catch_up();

  // No keeper with a leader has been heard for longer than an election takes.
  bool is_lost() const;

 private:
  struct Stream {
    explicit Stream(asio::io_context& loop) : timer(loop) {}

    std::string keeper;
    HttpClient::Request request;
    std::string unread;
    bool open = false;
    std::size_t failures = 0;  // in a row
    Timer timer;               // the limit on silence, or the pause before the next try
  };

  void reopen(Stream& stream);
  void open(Stream& stream);
  void receive(Stream& stream, std::string_view data);
  bool take_message(Stream& stream, std::string line);
  void fail(Stream& stream);
  void deliver(std::vector<Change> changes);
  bool any_open() const;

  StoreClient& client_;
  Duration turn_;
  Handlers handlers_;
  std::array<Stream, 2> streams_;
  std::size_t next_keeper_ = 0;
  Revision
      heard_{};  // every change up to here has been delivered or superseded; 0 before any reply
  std::optional<Json> catching_up_;  // the request
  Timer retry_;
};

}  // namespace polder::control
