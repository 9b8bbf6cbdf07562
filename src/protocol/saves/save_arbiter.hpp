// Decides which of a pod's saves counts, and which one a view starts from. Nothing else does.
//
// A save counts, and becomes the pod's *base*, once every member has said that it knows what a next
// leader needs to start from it: that it has had its copies, and of a line, that the root has
// committed it. So any one survivor brings that knowledge into the next view.
#pragma once

#include "protocol/leaders/member_reports.hpp"

namespace polder {

// A line holds no log, so a pod may go back to it only if no other pod can go back further.
inline bool can_start_from(const Save& save, Superstep committed) {
  return !is_line(save) || save.point.superstep <= committed;
}

// Lives for one view, on the leader. It keeps the `start`, `base`, `stock` and `copied` of the
// orders, and follows the reports and the workers' spread as they change.
class SaveArbiter {
 public:
  SaveArbiter(Context& context, Pod pod, const MemberReports& reports, const Spread& spread,
              Orders::Standing& orders);

  void take_stock();

  // The rest is for when all members have reported.

  // False while former members are worth a wait. After that, no start means that all is lost.
  bool choose_start();
  void count_saves();

  bool has_its_copies(const Stock& stock) const;
  // The lines that the root may commit, as far as this pod is concerned.
  std::vector<Save> votes() const;
  // Whether the seated machines have all that the pod relies on.
  bool is_repaired() const;
  // A line is committed that the workers have not reached, so others may lack what they would need.
  bool must_jump_ahead() const;
  // A former member had the only copy of a part of the start, and has fallen silent.
  bool has_lost_its_start() const;

 private:
  const PodView& view() const { return context_.roster->view(pod_); }
  bool is_with_its_holders(const Stock& stock) const;
  bool is_in_stock(std::uint64_t order) const;
  bool has_reached(const Save& save) const;
  bool is_known_to_be_copied(const Save& save) const;
  std::optional<Save> newest_start() const;
  bool may_lack_a_save(const Save& start) const;

  Context& context_;
  Pod pod_;
  const MemberReports& reports_;
  const Spread& spread_;
  Orders::Standing& orders_;
  std::uint64_t inherited_ = 0;  // the ordinal of the newest save from before this view
  ConditionTimer choosing_;
};

}  // namespace polder
