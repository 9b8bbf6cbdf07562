#pragma once

#include "check/ledger.hpp"

namespace polder::sim {

// Lines come out once and in order. Only a root that was lost may have its last lines repeated, and
// none is beyond a stop's save. What a line rests on is on disks before it is printed, and a resume
// that has one of those disks observes none of it afresh. One that has none must print it again.
class OutputCheck : public Observer {
 public:
  OutputCheck(World& world, const Ledger& ledger, const std::vector<std::string>& expected);

  void require_complete() const;

  void on_commit(const StoreEntry& entry) override;
  void on_input(Agent& agent, Input& input) override;
  void on_effect(Agent& agent, Effect& effect) override;

 private:
  struct Printing {
    Round round{};
    const Agent* by;
    Time at;
    std::uint64_t run;
    bool was_cut_off;
    bool was_forgotten = false;  // the job resumed without the mark on that root's disk
    bool is_void = false;        // or from before it, and may observe other values
  };

  // The last line that may rest on an observed value.
  struct Shown {
    JobId job{};
    std::uint64_t run = 0;
    Round round{};
  };

  std::vector<Printing> inherited_by(const Plan& plan) const;
  bool has_causes(const Disk& disk, const Shown& shown) const;
  bool knows_of(const Shown& shown) const;
  bool lacks_marked_causes(const Plan& plan) const;
  bool can_replay(const Plan& plan, const Shown& shown) const;
  void check_causes(const Agent& root, Round round);
  void follow_resume(const Plan& plan);
  void check_stop(const Ending& ending) const;
  std::ptrdiff_t disks_for_causes() const;
  bool is_cut_off(const Agent& root) const;  // from some of its pod
  bool was_lost(const Printing& printing) const;

  World& world_;
  const Ledger& ledger_;
  JobId job_{};
  std::optional<Round> first_observed_;  // in this run: the job round that had been sent by then
  std::map<JobId, Shown> shown_;
  std::map<JobId, NamedEntry> longest_written_;  // of the cause logs
  Round replayed_{};                   // this run must observe nothing afresh before that round
  std::map<Superstep, Round> passed_;  // at each line of this run

  std::map<std::string, std::size_t> places_;
  std::vector<Printing> printings_;                   // the last of each line so far
  std::map<JobId, std::vector<Printing>> set_aside_;  // the same of earlier jobs
  bool has_lacked_a_third_ = false;                   // in this run
};

}  // namespace polder::sim
