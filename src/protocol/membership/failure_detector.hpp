// Failure detection. A leader watches its members and they watch it. Nobody is evicted on one
// machine's word. A mistake loses no copy, since an evicted machine still hands out what it has.
//
// Only the leader's deputies accuse it at once. The other members step in one by one if nothing
// comes of that, as each accuser calls on witnesses, spares and the store.
#pragma once

#include "protocol/membership/ring.hpp"

namespace polder {

// Whom a member of that pod asks about a suspect.
std::vector<Member> witnesses(const Context& context, Pod pod, const Member& suspect);

// The accuser's side, for one view.
class FailureDetector {
 public:
  FailureDetector(Context& context, Pod pod, const Ring& ring);

  // The machines that should be evicted. `is_starting` until this view's workers all have a round.
  std::vector<Member> think(bool is_starting = false);
  std::vector<Member> suspects() const;
  // Whether nobody's silence can become suspicious within a turn at ease.
  bool is_at_ease() const;

  void confirm(const AlsoSilent& word);
  void look_into(const Overdue& tip);

 private:
  struct Case {
    std::optional<Time> confirmed;  // by a witness, last
    Throttle probing;
    std::optional<Time> heard;  // last, before it opened
  };

  Duration grace_for_first_word() const;
  Duration silence(const Member& member) const;  // that counts against it
  bool is_suspect(const Member& member) const;
  bool has_tip(MachineId id) const;  // that it has not answered
  Time silent_since_by(Time tip) const;
  std::vector<Member> try_companions();
  void keep_links_awake();
  bool convicts(const Member& suspect, Duration silent_for);
  void acquit(const Member& member);

  Context& context_;
  Pod pod_;
  const Ring& ring_;
  std::vector<Member> machines_;
  std::vector<Member> watched_;
  bool leads_ = false;
  Time began_;
  Duration reserve_{};  // how long it leaves the leader to the deputies
  Duration leniency_{};
  Throttle keeping_awake_;
  ConditionTimer gathering_;
  std::map<MachineId, Time> tips_;  // the first since each was last heard
  std::map<MachineId, Case> cases_;
};

// The other side: tries a suspect for somebody else.
class Witness {
 public:
  explicit Witness(Context& context) : context_(context) {}

  void receive(const Contact& accuser, const Probe& probe);
  void think();
  bool is_idle() const { return errands_.empty(); }

 private:
  struct Errand {
    Contact accuser;
    Member suspect;
    Time due;
    Time renewed;
    Throttle asking;
    Throttle answering;
  };

  Context& context_;
  std::map<std::pair<MachineId, MachineId>, Errand> errands_;
};

}  // namespace polder
