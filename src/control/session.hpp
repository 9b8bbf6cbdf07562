// One agent's part in one store, from the search for it to the end of the run.
#pragma once

#include "control/client/store_watch.hpp"
#include "control/control.hpp"
#include "control/discovery/address_book.hpp"
#include "control/discovery/store_finder.hpp"
#include "control/keepers/healer.hpp"
#include "control/keepers/quorum_guard.hpp"

namespace polder::control {

// All of it runs on one loop, which must never run again once the session is destroyed.
class Session {
 public:
  // Throws UsageError, as make_etcd_control says.
  Session(asio::io_context& loop, ControlOptions options, ControlHandlers handlers);

  // As in Control. Until the agent has joined, transactions and listings get no answer.
  void transact(const Transaction& transaction, std::function<void(bool)> answered);
  void list(const std::string& prefix, std::function<void(std::vector<StoreEntry>)> listed);
  void choose_keepers(std::vector<Member> keepers);
  void close_to_newcomers();
  bool keeps_store() const { return keeper_.running(); }
  bool is_healed() const;
  bool is_down() const;

 private:
  void try_store(const std::optional<Location>& location);
  void join();
  void take_change(StoreEntry entry);
  void take_greeting(const Greeting& greeting);
  void adopt(const KeeperList& keeper_list);
  void obey_keeper_list();
  void tell_of_ended_member();
  void call_on(const std::string& address);
  void call_on_join_hosts();
  void search_again();
  bool joined() const { return own_.location.has_value(); }

  ControlOptions options_;
  ControlHandlers handlers_;
  Greeting own_;
  asio::ip::tcp::acceptor port_;  // taken first, as it proves that no other agent uses our files
  IdentityFiles identity_;
  HttpClient http_;
  Greeter greeter_;
  Keeper keeper_;
  AddressBook address_book_;
  std::vector<Member> wanted_;
  std::optional<StoreFinder> finder_;
  std::optional<StoreClient> client_;
  std::optional<StoreWatch> watch_;
  std::optional<Healer> healer_;
  std::optional<QuorumGuard> guard_;
  std::map<std::string, HttpClient::Request> calls_;
  Timer next_calls_;
  Time last_search_;
  unsigned failed_starts_ = 0;  // of this machine's member, since it last had a vote
};

}  // namespace polder::control
