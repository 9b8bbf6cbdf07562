// The loops of supersteps beneath a program in an image, which knows nothing of them.
//
// While messages cross between pods, every boundary is the job's. Once none do, each pod runs a
// loop of its own, until it sends to another pod or has nothing left to do.
#pragma once

#include "model/ids.hpp"
#include "polder/job.hpp"

namespace polder::image {

// What a rank tells its group at a boundary.
enum Flag : std::uint32_t {
  kRuns = 1 << 0,    // the job must not end yet
  kIsBusy = 1 << 1,  // it will go on without a message
  kHasSent = 1 << 2,
  kNeedsJob = 1 << 3,  // the pod's boundary is not enough
  kHolds = 1 << 4,     // it needs one more superstep before anybody computes
};
using Activity = std::uint32_t;  // flags

class Rounds {
 public:
  // `take_lines` gives what is to be printed, at each boundary of the job.
  Rounds(Job& job, std::function<std::optional<std::string>()> take_lines);

  // Opens the loops, or goes back into those that the saved fields tell of.
  void begin();
  void pass(Activity own);
  core::StepId step() const { return pod_step_ != core::StepId{} ? pod_step_ : job_step_; }
  // How many supersteps the pod has passed since the job's last.
  Index of_pod() const { return pod_step_ != core::StepId{} ? pod_supersteps_ : 0; }

  void send(int rank, std::string_view bytes);
  void receive(const std::function<void(std::string_view)>& take);

  // As of the last boundary.
  bool any(Activity flags) const { return (all_ & flags) != 0; }
  bool was_of_job() const { return is_of_job_; }
  bool is_stuck() const { return is_of_job_ && !is_moving(); }
  bool has_ended() const { return job_step_ == core::StepId{}; }

  POLDER_FIELDS(own_, all_, is_of_job_, inward_supersteps_, digest_)

 private:
  bool is_moving() const { return any(kIsBusy | kHasSent | kHolds); }
  Activity combine(core::StepId step);
  void pass_job();
  void open_pod_loop();

  Job& job_;
  core::Worker& worker_;
  std::function<std::optional<std::string>()> take_lines_;
  core::MailboxId mailbox_;
  core::StateId activity_state_;
  core::StateId digest_state_;
  core::StepId job_step_{};
  core::StepId pod_step_{};
  Index pod_supersteps_ = 0;
  Activity sending_ = 0;  // in this superstep

  Activity own_ = 0;
  Activity all_ = kIsBusy;
  bool is_of_job_ = true;      // whether `all_` is
  int inward_supersteps_ = 0;  // of the job, in a row
  std::uint64_t digest_ = 0;   // of all that this rank has sent, for footprints to compare
};

}  // namespace polder::image
