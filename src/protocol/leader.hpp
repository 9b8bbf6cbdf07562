// A pod's decisions in one view: which save it starts from, which one it will never roll back
// beyond, and when it saves next. All follow from the members' latest reports.
#pragma once

#include "protocol/aim.hpp"
#include "protocol/board.hpp"
#include "protocol/crier.hpp"
#include "protocol/save_timer.hpp"
#include "protocol/stakes.hpp"

namespace polder {

class Leader {
 public:
  Leader(Context& context, Board& board, Pod pod);

  void receive(MachineId from, Report report);
  void think();
  void send_orders();
  void announce() { crier_.hurry(); }  // the next orders go out at once

  std::optional<Member> draining_member() const;

  // Before the start, by the reports so far. None unless they are a majority.
  std::optional<Inventory> inventory() const;

  // To move ranks without a rollback, the pod saves and goes no further.
  bool can_move() const { return orders_.copies_whole || (has_all_reports() && !orders_.start); }
  void set_moving(bool moving);
  bool is_ready_to_move() const;

  // A line counts that the workers have not reached, so others may have dropped what they need.
  bool must_jump_ahead() const;

 private:
  bool has_all_reports() const;
  std::map<std::uint64_t, Stock> reported_stock() const;  // by ordinal, whole or not
  std::uint64_t vouched() const;
  void take_stock();
  const Stock* find(SavePoint point) const;
  bool has_its_copies(const Stock& stock) const;
  std::optional<Save> newest_start() const;
  void choose_start();
  void advance_base();
  void announce_save();
  Duration stall() const;  // of any worker, for its last save
  void measure_save_cost();
  void name_save();
  void relieve_logs();
  const Save* pending_save() const;
  bool is_save_due() const;
  void park();
  void check_logs_remain();
  void summarize();
  Position reach() const;
  void halt(const std::string& why);

  Context& context_;
  Board& board_;
  Pod pod_;
  PodView view_;
  std::vector<Member> machines_;
  std::map<MachineId, Report> reports_;

  Orders::Standing orders_;
  std::vector<Orders::Limits> limits_;
  Spread spread_;
  Position saved_;                    // as in the summary
  std::set<std::uint64_t> promised_;  // the ordinals of the stock that earlier views may have
  std::uint64_t measured_ = 0;        // the ordinal of the last save that was timed

  Aim aim_;
  SaveTimer save_timer_;
  std::optional<Time> moving_since_;
  Stopwatch alone_;
  Stopwatch stranded_;
  std::optional<std::vector<Member>> unconfirmed_;  // have not reported since the pod seemed lost
  bool noted_protected_ = false;
  Crier crier_;
};

}  // namespace polder
