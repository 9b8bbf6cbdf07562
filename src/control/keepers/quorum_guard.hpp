// Watches the store's voters from the machine of one of them, and restarts that one if it hangs.
// It also brings one back that has ended, if the store has lost its quorum. With a quorum the
// Healer replaces it, but without one no member can be added.
#pragma once

#include <map>

#include "control/keepers/keeper.hpp"

namespace polder::control {

class QuorumGuard {
 public:
  // `keeper list` is read afresh for each round.
  QuorumGuard(HttpClient& http, Keeper& keeper, std::string address, const KeeperList& keeper_list);

  // On a machine that has no vote, these are true and false.
  bool are_all_sound() const { return count_ailing() == 0; }
  bool lacks_quorum() const { return 2 * count_ailing() >= keeper_list_.voters.size(); }

 private:
  struct Voter {
    HttpClient::Request probe;
    bool is_gone = false;
    // Sums of the probes' own limits, so that a pause of this machine adds little.
    Duration useless_for{};  // silent, or without a leader
    Duration silent_for{};
  };

  void make_a_round();
  void probe(const std::string& address, Voter& voter);
  void revive_if_needed();
  bool has_a_vote() const;
  std::size_t count_ailing() const;

  HttpClient& http_;
  Keeper& keeper_;
  std::string address_;
  const KeeperList& keeper_list_;
  std::map<std::string, Voter> voters_;
  unsigned revivals_ = 0;  // since the store was last whole
  Time revived_;
  Duration processor_time_{};  // of this machine's member
  Time last_worked_;           // when that last grew
  Timer next_round_;
};

}  // namespace polder::control
