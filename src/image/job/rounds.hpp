// The loops of supersteps beneath a program in an image, which knows nothing of them.
//
// While messages cross between pods, every boundary is the job's. Once none do, each pod runs a
// loop of its own, until it sends to another pod or has nothing left to do.
#pragma once

#include "model/ids.hpp"
#include "polder/job.hpp"

namespace polder::image {

// What a rank is up to at a boundary, or how many of a group's are.
struct Activity {
  std::uint64_t busy = 0;      // it has sent something, or will go on without a message
  std::uint64_t outward = 0;   // it needs the job's boundary
  std::uint64_t holding = 0;   // it needs one more superstep before anybody computes
  std::uint64_t finished = 0;  // its program has exited
  POLDER_FIELDS(busy, outward, holding, finished)
};

class Rounds {
 public:
  // `take_lines` gives what is to be printed, at each boundary of the job.
  Rounds(Job& job, std::function<std::optional<std::string>()> take_lines);

  // Opens the loops, or goes back into those that the saved fields tell of.
  void begin();
  void pass(const Activity& own);
  core::StepId step() const { return pod_step_ != core::StepId{} ? pod_step_ : job_step_; }

  void send(int rank, std::string_view bytes);
  void receive(const std::function<void(std::string_view)>& take);

  // As of the last boundary.
  bool is_held() const { return all_.holding > 0; }
  bool is_stuck() const { return is_of_job_ && all_.busy + all_.holding == 0; }
  bool has_ended() const { return job_step_ == core::StepId{}; }

  POLDER_FIELDS(own_, all_, is_of_job_, inward_supersteps_, digest_)

 private:
  Activity sum(core::StepId step);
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
  bool has_sent_ = false;  // in this superstep
  bool has_sent_outward_ = false;

  Activity own_;
  Activity all_{.busy = 1};
  bool is_of_job_ = true;      // whether `all_` is
  int inward_supersteps_ = 0;  // of the job, in a row
  std::uint64_t digest_ = 0;   // of all that this rank has sent, for footprints to compare
};

}  // namespace polder::image
