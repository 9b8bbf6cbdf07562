// What a pod's saves cost, and whether it has worked long enough to take one by itself.
#pragma once

#include <deque>

#include "protocol/context.hpp"

namespace polder {

class SaveTimer {
 public:
  SaveTimer(const Context& context, Duration guess) : context_(context), guess_(guess) {}

  // Call it on every turn. The pod waits if all its seats lack something from a round above it.
  void observe(const Spread& spread, bool waits);

  // Every seat has the save. It is `copying` until it also has its copies.
  void note_taken(SavePoint point);
  void note_copied(const Burden& burden);
  std::optional<SavePoint> copying() const { return copying_; }

  Duration cost() const;
  Duration last_copy() const {
    return last_copy_;
  }  // from the pod's last part until all had copies
  bool has_long_supersteps(Duration interval) const;  // of the job
  bool is_due(Duration interval, bool do_lines_come) const;
  // Whether the last save, a line, has waited so long for other pods that its log is worth copying.
  bool is_tired_of_waiting(Duration interval, const Burden& burden) const;

 private:
  const Context& context_;
  Duration guess_;
  std::deque<Duration> costs_;  // of the last few
  std::optional<SavePoint> copying_;
  Time taken_;
  Duration last_copy_{};
  Time copied_ = context_.now;
  Superstep job_superstep_{};
  std::uint64_t inner_ = 0;  // the pod's supersteps so far
  std::uint64_t inner_at_job_superstep_ = 0;
  std::uint64_t inner_in_last_ = 0;  // of the job's supersteps

  Time observed_ = context_.now;
  std::optional<Time> moved_;
  std::optional<std::uint64_t> fastest_;

  // These leave out the time in which the pod stood waiting, as that made nothing new to save.
  Duration busy_{};
  Duration busy_at_save_{};
  Duration busy_at_job_superstep_{};
  Duration last_job_superstep_{};
};

}  // namespace polder
