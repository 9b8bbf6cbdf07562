// Makes a pod's orders in one view, and what it tells the other pods, from its members' latest
// reports.
#pragma once

#include "protocol/leaders/member_reports.hpp"
#include "protocol/leaders/order_sender.hpp"
#include "protocol/leaders/pod_summaries.hpp"
#include "protocol/membership/stragglers.hpp"
#include "protocol/saves/save_arbiter.hpp"
#include "protocol/saves/save_scheduler.hpp"

namespace polder {

class PodLeader {
 public:
  PodLeader(Context& context, PodSummaries& pod_summaries, Pod pod);

  void receive(MachineId from, Report report);
  void think(bool sees_a_fault = false);  // which no view has recorded yet
  void send_orders();
  void announce() { order_sender_.hurry(); }  // the next orders go out at once

  const MemberReports& reports() const { return member_reports_; }

  bool is_running() const { return orders_.start && !is_stranded(context_, view_); }
  bool can_move() const {
    return orders_.copies_whole || (member_reports_.is_complete() && !is_running());
  }

  // It waits for nothing but spares.
  bool is_settled() const { return orders_.released || is_stranded(context_, view_); }

  bool was_protected() const { return noted_protected_; }  // in this view
  const Stragglers& stragglers() const { return stragglers_; }
  SaveScheduler& scheduler() { return scheduler_; }

  bool needs_another_start() const {
    return arbiter_.must_jump_ahead() || arbiter_.has_lost_its_start();
  }

 private:
  void choose_start();
  void catch_up_with_other_origins();
  void count_saves();
  void measure_save_cost();
  void check_logs_remain();
  bool may_lose_a_voter() const;
  bool is_protected(const Condition& condition) const;
  void shelve_line();
  std::set<Superstep> missed_lines() const;
  void follow_recovery(bool sees_a_fault);
  void summarize();
  void set_log_limits();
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
  std::uint64_t measured_ = 0;  // the ordinal of the last save that was timed

  SaveArbiter arbiter_{context_, pod_, member_reports_, spread_, orders_};
  SaveScheduler scheduler_{context_, pod_summaries_, orders_, spread_};
  Stragglers stragglers_{context_, view_};
  Time began_ = context_.now;
  std::optional<Duration> restart_;  // from then until the first progress
  ConditionTimer alone_;
  ConditionTimer stored_alone_;
  Superstep on_a_slow_disk_{};  // the last line that has waited for one in this pod
  std::optional<std::vector<Member>> unconfirmed_;  // have not reported since the pod seemed lost
  bool noted_protected_ = false;
  OrderSender order_sender_;
};

}  // namespace polder
