// Nobody leaves with a last copy. This decides when a machine may go, and what it says as it does.
// Nothing else does, and no timer overrules it.
//
// A machine that gives up its seats stays until others have all that it holds. A drain that would
// leave its pod too few machines for that becomes a stop of the job. A machine that can no longer
// hear its pod takes its copies to its disk, and claims nothing about the job.
#pragma once

#include "protocol/leaders/member_reports.hpp"
#include "protocol/leaders/pod_summaries.hpp"
#include "protocol/membership/view_changer.hpp"

namespace polder {

// The leader's word that the pod relies on no former member: for memory, files or the store.
bool needs_no_former_member(const JobDecisions& decisions, const Orders::Standing& orders,
                            const MemberReports& reports);

// The pods before and after share a job save's copies with this one. While either lacks a file, a
// former member's may be the third.
bool do_neighbours_have_their_files(const Context& context, const PodSummaries& summaries, Pod pod);

// The side of the machine that goes.
class Departure {
 public:
  Departure(Context& context, const std::vector<SaveFile>& files)
      : context_(context), files_(files) {}

  void ask_to_drain();

  // Of a former member of that view, by the orders of its leader.
  bool may_leave(const PodView& view, const Orders::Standing& orders);
  // Of a machine that is in no view, and whose questions have gone unanswered for that long.
  bool may_leave(Duration silence) const;
  bool awaits_a_plan() const;  // once it has been asked to drain
  // Call it on every turn of a former member.
  void check_silence(Duration since_last_orders);

  // None, and so status 0, only where the job is known to go on.
  std::optional<Ending> farewell(Duration silence = {}) const;

 private:
  bool may_hold_a_last_file() const;

  Context& context_;
  const std::vector<SaveFile>& files_;  // that it brought into this run
  bool was_released_ = false;           // in any view. From then on, it stays only for its vote
};

// The leader's side, for one view.
class DrainJudge {
 public:
  DrainJudge(Context& context, Pod pod, const ViewChanger& view_changer)
      : context_(context), pod_(pod), view_changer_(view_changer) {}

  // The next of these that the pod can do without. Call it on every turn. A pod that is not
  // `settled` may yet get a former member back as a spare.
  std::optional<Member> grant(const std::vector<Member>& draining, bool is_settled);

 private:
  bool can_do_without(const Member& machine, bool do_all_drain) const;

  Context& context_;
  Pod pod_;
  const ViewChanger& view_changer_;
  ConditionTimer refusing_;
};

}  // namespace polder
