// Transactions and listings, hedged across the keepers.
#pragma once

#include <list>
#include <map>
#include <set>

#include "control/client/gateway.hpp"

namespace polder::control {

// About how long the keepers take to answer one request from every machine, as they must after the
// plan and after a crash in every pod. Nothing is taken for lost sooner.
Duration rush_time(std::size_t machines);

// A repeat of a request that is still under way is dropped, and a call lasts for as long as a
// keeper may be working on it. So a store gets fewer requests the slower it is.
//
// Callbacks must not destroy the client.
class StoreClient {
 public:
  using Replied = std::function<void(std::optional<Json>)>;

  StoreClient(HttpClient& http, MachineId self, Location location, Duration rush = {});

  HttpClient& http() const { return http_; }
  const Gateway& gateway() const { return gateway_; }
  const Location& location() const { return location_; }

  // Returns whether it is newer than the one in use.
  bool adopt(const KeeperList& keeper_list);

  // The voters, in an order that spreads the agents evenly over them.
  const std::string& keeper(std::size_t turn) const;

  // Whether a reply with this header is from our store. The first to answer a founder is.
  bool is_ours(const Json& header);

  // Call with the header of every reply. What was sent before an election may have died with the
  // old leader, so the first keeper to tell of a new term gets every call again.
  void note_term(const Json& header, const std::string& keeper);

  // Applied once at most. `answered` is called only for a definite answer.
  void transact(const Transaction& transaction, std::function<void(bool applied)> answered);

  // Linearizable. `replied` is always called, with nothing if no keeper answered in time.
  void read(const Json& range, Replied replied);

 private:
  struct Copy {
    HttpClient::Request request;
    Time sent;
  };

  struct Call {
    explicit Call(asio::io_context& loop) : next_attempt(loop) {}

    std::string path;
    std::string body;
    Replied replied;
    std::optional<Transaction> transaction;
    std::string keeper;                       // of the last attempt
    std::multimap<std::string, Copy> copies;  // under way, by keeper
    std::size_t failures = 0;
    Duration patience{};
    Time began;
    Time asked;  // when it was last repeated
    Timer next_attempt;
  };
  using CallPlace = std::list<Call>::iterator;

  bool renew(CallPlace same);
  CallPlace call(std::string path, const Json& body, Replied replied);
  void attempt(CallPlace call, const std::string& keeper);
  void send(CallPlace call, const std::string& keeper);
  void hedge(CallPlace call);
  bool is_wanted(const Call& call) const;
  bool is_worth_a_copy(const Call& call, const std::string& keeper) const;
  const std::string& keeper_after(const std::string& keeper, std::size_t steps) const;
  void finish(CallPlace call, std::optional<Json> reply);

  HttpClient& http_;
  MachineId self_;
  Location location_;
  Gateway gateway_;
  Duration least_patience_;
  std::list<Call> calls_;
  std::set<std::size_t> busy_slots_;
  std::uint64_t sequence_ = 0;
  std::uint64_t term_ = 0;
  std::string best_keeper_;                            // that answered last
  Duration latency_ = std::chrono::milliseconds(100);  // of the last call
  std::optional<Time> finished_;                       // likewise
};

}  // namespace polder::control
