// Makes the store's members match the protocol's choice, and keeps the keeper list true.
#pragma once

#include "control/client/gateway.hpp"
#include "control/client/key_value_api.hpp"
#include "control/discovery/greeter.hpp"
#include "control/keepers/healing.hpp"
#include "control/keepers/keeper.hpp"
#include "protocol/messages/records.hpp"

namespace polder::control {

// It changes the membership only while this machine's member leads. Each pass looks at everything
// afresh and makes one change, so a new leader can take over at any point.
class Healer {
 public:
  // While `is_healed`, passes are seldom.
  Healer(HttpClient& http, Greeter& greeter, const Keeper& keeper, std::string address,
         StoreId store, std::function<bool()> is_healed);

  void choose(std::vector<Member> wanted);

 private:
  // The steps of a pass.
  void check_lead();
  void claim_lead_if_unwanted(EtcdMemberId self);
  void read_state();
  void publish(KeeperList keeper_list);
  void probe();
  void probe_member(EtcdMember& member);
  void probe_candidate(const Member& candidate);
  void probe_done();
  void apply(const MembershipChange& change);
  void add_learner(const std::string& address);
  void rest(Duration pause);

  KeeperList true_keeper_list() const;
  bool is_wanted(const std::string& address) const;

  // Asks this machine's member. A failure ends the pass.
  void call(const std::string& path, const Json& body, std::function<void(const Json&)> next);

  HttpClient& http_;
  Greeter& greeter_;
  const Keeper& keeper_;
  std::string address_;
  StoreId store_;
  KeyValueApi keys_;
  std::function<bool()> is_healed_;
  Time last_pass_;
  std::vector<Member> wanted_;
  std::map<EtcdMemberId, Time> silent_since_;
  unsigned failed_learners_ = 0;
  std::optional<Invitation> invitation_;  // the last that this machine made

  KeeperList keeper_list_;
  Membership membership_;
  std::map<std::string, MachineId> candidates_;
  std::vector<HttpClient::Request> requests_;
  std::size_t probes_left_ = 0;
  Timer next_pass_;
};

}  // namespace polder::control
