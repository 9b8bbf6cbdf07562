// One agent's part in finding, founding and keeping one store.
#pragma once

#include "control/client/member_client.hpp"
#include "control/client/member_watch.hpp"
#include "control/control.hpp"
#include "control/discovery/address_book.hpp"
#include "control/discovery/store_finder.hpp"
#include "control/keepers/healer.hpp"
#include "control/keepers/quorum_guard.hpp"

namespace polder::control {

// With whole addresses, and its own folder. Throws UsageError.
ControlOptions completed(ControlOptions options);

// All of it runs on one loop, which must never run again once the session is destroyed.
class Session {
 public:
  struct Handlers {
    std::function<void()> searching;
    std::function<void(Location)> located;  // a store to try, or none, and later its new keepers
    MemberWatch::Handlers member;
    MemberClient::Replied replied;
    std::function<void(const std::string& reason)> unfit;  // to be a keeper
    std::function<void()> outranked;                       // by another store
    std::function<void(std::string)> waiting;              // these three as in ControlHandlers
    std::function<void(std::string)> failed;
    std::function<void(CallingHost)> called;
  };

  // Takes completed options. Throws UsageError, as make_etcd_control says.
  Session(asio::io_context& loop, ControlOptions options, Handlers handlers);

  void search(bool may_found = false);  // a join host does so unasked
  // A store has answered. Returns its proposal, if this machine is one of the founders.
  std::optional<Proposal> join(const Location& location);
  void note_plan() { own_.has_plan = true; }
  void adopt(const KeeperList& keeper_list);
  void search_again();  // while no keeper can be heard

  void call_member(std::vector<store::Call> calls);

  // As in Control.
  void choose_keepers(std::vector<Member> keepers);
  void close_to_newcomers();
  bool keeps_store() const { return keeper_.running(); }
  bool is_needed_as_a_keeper() const;
  bool is_healed() const;
  bool lacks_quorum() const { return guard_ && guard_->lacks_quorum(); }

 private:
  void try_store(const std::optional<Location>& location);
  void watch_member(StoreId store);
  void take_greeting(const Greeting& greeting);
  void obey_keeper_list();
  void tell_of_ended_member();
  void call_on(const std::string& address);
  void call_on_join_hosts();
  bool joined() const { return own_.location.has_value(); }

  ControlOptions options_;
  Handlers handlers_;
  Greeting own_;
  asio::ip::tcp::acceptor port_;  // taken first, as it proves that no other agent uses our files
  IdentityFiles identity_;
  HttpClient http_;
  Greeter greeter_;
  Keeper keeper_;
  AddressBook address_book_;
  std::vector<Member> wanted_;
  std::optional<StoreFinder> finder_;
  Location tried_;
  std::optional<MemberClient> client_;
  std::optional<MemberWatch> watch_;
  std::optional<Healer> healer_;
  std::optional<QuorumGuard> guard_;
  std::map<std::string, HttpClient::Request> calls_;
  Timer next_calls_;
  Time next_search_;
  unsigned failed_starts_ = 0;  // of this machine's member, since it last had a vote
};

}  // namespace polder::control
