// Decides the next change to the store's membership. No I/O.
#pragma once

#include "control/discovery/greeting.hpp"

namespace polder::control {

struct EtcdMember {
  EtcdMemberId id{};
  std::string address;
  bool learner = false;
  std::optional<Duration> silent_for;  // none if it has just answered
  bool refused = false;                // its process is gone, or has not begun
};

// As the store's leader sees it.
struct Membership {
  std::vector<EtcdMember> members;
  EtcdMemberId leader{};
  EtcdMemberId invited{};              // the learner that an agent has been told to start
  std::vector<std::string> wanted;     // empty until the protocol has chosen
  std::vector<std::string> available;  // wanted, not members, and their agents answer
  unsigned failed_learners = 0;        // in a row. Each doubles the patience with the next
};

struct MembershipChange {
  enum class Kind { kAddLearner, kPromote, kRemove };

  Kind kind{};
  std::string address;

  bool operator==(const MembershipChange&) const = default;
};

// The dead go first, then the wanted come one at a time, and live members retire last. No step
// leaves fewer live voters than a quorum.
std::optional<MembershipChange> next_change(const Membership& membership);

}  // namespace polder::control
