// The root's decisions for the whole job: when to take a line, when one counts, when it is a job
// save, and when the job is over.
#pragma once

#include "protocol/leaders/pod_summaries.hpp"
#include "protocol/lifecycle/voter_watch.hpp"
#include "protocol/saves/save_point_picker.hpp"

namespace polder {

class JobLeader {
 public:
  JobLeader(Context& context, const PodSummaries& pod_summaries);

  void think(const Progress& own);  // of this machine's first seat
  bool is_outvoted() const { return voter_watch_.is_outvoted(); }

 private:
  bool all_pods(const auto& predicate) const;
  bool was_missed(Superstep line) const;
  void mark_what_is_redone();
  void commit_lines();
  void announce_line();
  void renew_voters();
  void complete_job_save();
  void announce_job_save();
  void check_origin();
  bool lacks_a_file() const;
  bool fits_every_resume(Superstep line) const;
  bool is_job_save_late() const;
  bool are_disks_behind() const;
  bool is_job_save_due() const;
  bool is_line_due() const;
  bool is_line_out_of_reach() const;
  void store_next_line();
  void name_line(const Progress& own);
  void bring_forward(Superstep line, const Progress& own);
  bool has_saved_for_the_stop() const;
  void stop_if_asked(const Progress& own);

  Context& context_;
  const PodSummaries& pod_summaries_;
  JobDecisions& decisions_;
  VoterWatch voter_watch_{context_};
  SavePointPicker save_point_picker_;
  Time named_;
  Duration line_took_{};  // the last, from its naming until it was committed
  Time stored_;           // when the last job save's line was named
  Time storing_since_;
  Duration stood_still_{};  // at most, for that job save
  bool hurried_ = false;
  int overdue_ = 0;  // lines in a row that were out of reach
  std::optional<Superstep> stop_after_;
  ConditionTimer stopping_for_a_drain_;
};

}  // namespace polder
