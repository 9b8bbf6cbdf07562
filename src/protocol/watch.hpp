// Failure detection. A leader watches its members and they watch it. Nobody is evicted on one
// machine's word, and nobody while it may hold the last copy of a save that its pod needs.
#pragma once

#include <functional>

#include "protocol/stakes.hpp"

namespace polder {

// The accuser's side, for one view.
class Watch {
 public:
  // None if this machine cannot tell what its pod holds.
  using Stocktaking = std::function<std::optional<Inventory>()>;

  Watch(Context& context, Pod pod, const Vault& vault);

  // The machines that should be evicted. It takes stock only if one is suspected.
  std::vector<Member> think(const Stocktaking& take_stock);
  bool suspects_anybody() const { return !cases_.empty(); }

  void confirm(MachineId witness, AlsoSilent word);

 private:
  struct Confirmation {
    Time came;
    std::vector<Holding> copies;
  };

  struct Case {
    std::map<MachineId, Confirmation> confirmations;
    Throttle probing;
  };

  Duration silence(const Member& member) const;
  std::vector<Member> witnesses(const Member& suspect, const std::vector<Stake>& stakes) const;
  bool is_safe(const Stake& stake, const Case& trial) const;
  bool convicts(const Member& suspect, const std::optional<Inventory>& inventory);

  Context& context_;
  Pod pod_;
  const Vault& vault_;
  std::vector<Member> machines_;
  std::vector<Member> watched_;
  Time began_;
  std::map<MachineId, Case> cases_;
};

// The other side: tries a suspect for somebody else.
class Witness {
 public:
  explicit Witness(Context& context) : context_(context) {}

  void receive(const Contact& accuser, const Probe& probe);
  void think(const Vault* vault);  // null without a seat

 private:
  struct Errand {
    Contact accuser;
    Member suspect;
    Time began;
    Time renewed;
    Throttle asking;
    Throttle answering;
  };

  Context& context_;
  std::map<std::pair<MachineId, MachineId>, Errand> errands_;
};

}  // namespace polder
