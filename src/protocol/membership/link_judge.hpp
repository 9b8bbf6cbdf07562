// The one rule for two seated machines that cannot reach each other, or not with large packets,
// while a third reaches both: one of them gives way. journal/broken-links.md has the reasons.
//
// A machine that gets no further with a peer sounds both lanes of the link. If an echo is missing,
// the two talk through witnesses, and each counts the machines that its soundings miss. The one
// that counts more is evicted by its pod, and is then kept out like any sick machine.
#pragma once

#include "protocol/membership/view_changer.hpp"

namespace polder {

class LinkJudge {
 public:
  explicit LinkJudge(Context& context) : context_(context) {}

  void receive(const Contact& from, const LinkWord& word);
  // Call it once in a heartbeat. `troubles` are the peers with which nothing gets further.
  void think(const std::vector<MachineId>& troubles, bool is_empty_handed);

  // For a peer that lives. A connection may be stuck although TCP finds nothing wrong, so this
  // comes before any verdict. It does so ever more rarely, as a link may only be slow.
  void redial(const Endpoint& peer);

  // Whether a verdict is under way, which may yet spare the job a halt.
  bool is_mending() const;
  // What this machine's pod should do about a verdict.
  std::optional<Change> remedy(Pod pod) const;
  // Empty unless a verdict has gone against this machine.
  const std::string& sickness() const { return sickness_; }

 private:
  struct Case {
    Member peer;
    Time opened;
    bool is_own = false;  // or else only the peer complains
    Time renewed = opened;
    std::map<MachineId, Contact> witnesses;
    std::optional<Time> first_word;  // of the peer's, through a witness
    Time last_word;
    Blame blame;  // by that word
    std::optional<MachineId> loser;
    Throttle disputing;
    std::optional<Time> first_bulk_echo;
    bool has_step_echo = false;
    Throttle sounding_steps;
  };

  struct Sounded {
    Time unechoed_since;
    Time asked;
  };

  struct Redials {
    Time last;
    Duration gap{};
  };

  void receive(const Contact& from, const Sounding& sounding);
  void receive(const Contact& from, const Dispute& dispute);
  void receive(const Contact& from, const Ruling& ruling);

  const Member* seated(MachineId id) const;
  void open_next_case(const std::vector<MachineId>& troubles);
  bool is_bridged(const Case& trial) const;
  bool has_lapsed(const Case& trial) const;
  void sound(const Contact& machine);
  void sound_step_lane(Case& trial);
  void plead(Case& trial);
  void send_dispute(const Contact& witness, const Case& trial, bool is_answer);
  Blame own_blame() const;
  MachineId choose_loser(const Case& trial) const;
  void note_verdict(Case& trial, MachineId loser);
  std::string reason_for(const Case& trial) const;
  Duration length_of_a_trial() const;

  Context& context_;
  std::map<MachineId, Case> cases_;  // by peer
  std::map<MachineId, Sounded> sounded_;
  std::map<std::string, Time> past_verdicts_;  // by the peer's address
  std::map<MachineId, Redials> redials_;
  bool is_empty_handed_ = false;
  MachineId last_tried_{};
  Throttle opening_;
  Time next_case_by_;
  std::optional<std::pair<Ruling, Time>> ruling_;
  std::string sickness_;
};

}  // namespace polder
