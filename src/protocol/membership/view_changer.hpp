// Changes a pod's view, by one compare-and-swap that also claims the spares. It never waits for the
// store's answer: it tries again until it hears of a newer view, its own or not.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// Enough for a needier pod to detect a crash, find a spare and claim it.
inline constexpr Duration kDeference = 1500ms;

struct Change {
  std::vector<Member> evicted;
  std::optional<Member> drained;
  std::optional<Casualty> casualty;
  std::string fault;                     // empty if the change is planned
  std::optional<Swap> swap;              // if `drained`, or the leader, goes only for its slowness
  std::optional<std::size_t> hung_seat;  // whose machine stays, since the pod cannot do without it
};

struct Spare {
  Member member;
  Duration free{};  // for how long no other pod has taken it
  bool is_kept_out = false;
};

// Spares fill the seats that are empty or doubled up. Survivors take what is left. The neediest pod
// gets spares first: the less a pod needs one, the longer that must have been free. A seat that has
// just fallen empty is filled at once, unless another pod is known to stand still.
PodView next_view(const PodView& view, const Change& change, std::vector<Spare> spares,
                  bool is_another_stranded = false);

// Lives for one view.
class ViewChanger {
 public:
  ViewChanger(Context& context, Pod pod);

  // Looks for spares and checks that they live. Call it for as long as one may be needed.
  void scout(Duration period);
  void receive(const input::StoreListed& listing);
  void note_base(const Save& base) { base_ = base; }
  bool is_search_settled() const;
  void note_answer() { listing_.release(); }  // to a proposal, whose spare may have been taken
  // Has spares fetch what they would start from. Call it on every turn.
  void prepare_to_replace(std::vector<Member> suspects, const Save& base);
  bool would_seat_a_spare(const Change& change) const;
  std::size_t domains_after(const Change& change) const {
    std::vector<Member> seats = draft(change).seats;
    std::erase(seats, change.drained);  // which stays where nobody can take its seats
    return count_domains(seats);
  }
  // With as many machines and domains, and with enough to go on if one of them is lost.
  bool would_leave_it_whole(const Change& change) const;
  // While it scouts. Only then is a move made that the pod can do without.
  bool does_the_store_answer() const;

  // Until this call, later views keep them. After it, only those that still vote.
  void release_former_members() { has_released_ = true; }

  // Call it until the view changes.
  void propose(const Change& change, const Save& base);

  // A proposal may have been committed although its answer was lost, and its cause has passed
  // since.
  void follow_up();

 private:
  void put_own_choice_first(std::vector<Member>& spares) const;
  std::vector<Spare> live_spares() const;
  std::vector<Spare> spares_for(const Change& change) const;
  PodView draft(const Change& change) const;

  Context& context_;
  Pod pod_;
  Save base_;
  std::string prefix_;  // of the spares that it lists: those whose ids begin like this machine's
  std::optional<std::vector<Member>> candidates_;
  std::map<MachineId, Time> first_listed_;  // of the candidates
  Time listed_;                             // when the candidates last changed
  Time store_answered_;
  Time proposed_;
  std::optional<Time> tried_;
  bool has_released_ = false;
  ConditionTimer proposing_;
  Throttle listing_;
  Throttle calling_;
  Throttle recalling_;  // spares that seem dead, one at a time
  std::size_t recalled_ = 0;
  Throttle warning_;
  Throttle trying_;
  Throttle following_up_;
};

}  // namespace polder
