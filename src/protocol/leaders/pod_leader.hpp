// A pod's decisions in one view: which save it starts from, which one it will never roll back
// beyond, and what it tells the other pods. All follow from the members' latest reports.
#pragma once

#include "protocol/leaders/member_reports.hpp"
#include "protocol/leaders/order_sender.hpp"
#include "protocol/leaders/pod_summaries.hpp"
#include "protocol/saves/save_scheduler.hpp"

namespace polder {

class PodLeader {
 public:
  PodLeader(Context& context, PodSummaries& pod_summaries, Pod pod);

  void receive(MachineId from, Report report);
  void think();
  void send_orders();
  void announce() { order_sender_.hurry(); }  // the next orders go out at once

  std::optional<Member> draining_member() const { return member_reports_.draining_member(); }

  bool is_running() const { return orders_.start && !is_stranded(context_, view_); }
  bool can_move() const {
    return orders_.copies_whole || (member_reports_.is_complete() && !is_running());
  }

  // A save and a restart. None until the pod is protected and has been seen to step in this view.
  std::optional<Duration> cost_of_a_move() const;
  SaveScheduler& scheduler() { return scheduler_; }

  // A line counts that the workers have not reached, so others may have dropped what they need.
  bool must_jump_ahead() const;
  // A former member had the only copy of a part of the start, and has fallen silent.
  bool has_lost_its_start() const;

 private:
  void take_stock();
  bool is_with_its_holders(const Stock& stock) const;
  bool has_its_copies(const Stock& stock) const;
  bool has_reached(const Save& save) const;
  std::optional<Save> newest_start() const;
  Duration patience_with(const std::optional<Save>& start) const;
  void choose_start();
  void catch_up_with_other_origins();
  void advance_base();
  void announce_save();
  void measure_save_cost();
  void check_logs_remain();
  void summarize();
  Position reach() const;
  void halt(const std::string& why);

  Context& context_;
  PodSummaries& pod_summaries_;
  Pod pod_;
  PodView view_;
  std::vector<Member> machines_;
  MemberReports member_reports_{context_, machines_};

  Orders::Standing orders_;
  std::vector<Orders::Limits> limits_;
  Spread spread_;
  Position saved_;                    // as in the summary
  std::set<std::uint64_t> promised_;  // the ordinals of the stock that earlier views may have
  std::uint64_t measured_ = 0;        // the ordinal of the last save that was timed

  SaveScheduler scheduler_{context_, pod_summaries_, orders_, spread_};
  Time began_ = context_.now;
  std::optional<Duration> restart_;  // from then until the first progress
  ConditionTimer alone_;
  ConditionTimer choosing_;
  std::optional<std::vector<Member>> unconfirmed_;  // have not reported since the pod seemed lost
  bool noted_protected_ = false;
  OrderSender order_sender_;
};

}  // namespace polder
