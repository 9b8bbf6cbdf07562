// Planned changes of view: ranks leave a machine that is draining, has too many, shares its
// domain in a pod that lacks one, is needed as a keeper and cannot be one, or is slow. Or a slow
// leader of a ring gives up its office.
#pragma once

#include "protocol/leaders/pod_leader.hpp"
#include "protocol/membership/departure.hpp"
#include "protocol/membership/view_changer.hpp"

namespace polder {

// Lives for one view, on the leader.
class RankMover {
 public:
  RankMover(Context& context, Pod pod, PodLeader& leader, ViewChanger& view_changer)
      : context_(context),
        view_(context.roster->view(pod)),
        leader_(leader),
        view_changer_(view_changer),
        drain_judge_(context, pod, view_changer) {}

  // Finds spares, has the pod save and wait, and then proposes the view. Call it on every turn.
  // A new root would print again whatever is still on its way, so a move waits for that.
  void think(const Save& base, bool has_printed_all);

 private:
  std::optional<Change> needed_move();
  std::optional<Change> wider_seating();
  std::optional<Change> fitter_seating();
  std::optional<Change> faster_seating();
  std::optional<Change> other_leader(const Member& straggler, Swap swap) const;

  const Context& context_;
  PodView view_;
  std::vector<Member> machines_ = machines_of(view_);
  std::size_t domains_ = count_domains(machines_);
  PodLeader& leader_;
  ViewChanger& view_changer_;
  ConditionTimer widening_;
  ConditionTimer refitting_;
  ConditionTimer lacking_a_spare_;
  DrainJudge drain_judge_;
};

}  // namespace polder
