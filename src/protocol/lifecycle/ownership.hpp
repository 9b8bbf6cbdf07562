// Which job a command means, and which of its histories. `recall` alone decides that, for the
// planner and for the launchers, from the records that they have gathered.
//
// A disk belongs to a job, and an unfinished job's save yields only to a newer save of that job, to
// its finish, or to a --start-over that has seen it. Run numbers of two jobs say nothing about each
// other.
#pragma once

#include "protocol/lifecycle/chain.hpp"

namespace polder {

// The entry with the name by which --resume-from last chose this history.
inline constexpr const char* kChosenEntry = "history.chosen";

// What the volunteers' disks and the archive together say of the jobs that ran before.
struct Past {
  std::optional<DiskRecord> last;  // the tip to go on from, if there is one
  SeenRuns runs;                   // of its job
  std::string fork;                // why that job cannot be resumed, if it has another tip too
  std::optional<JobId> finished;   // without a tip: the job that this very command has finished
  std::string other_save;          // beside that one, if any
  std::vector<JobId> retired;      // these two as in DiskRecord
  Retirements retired_at;
  std::vector<DiskRecord> given_up;
  std::uint64_t latest_run = 0;
  bool starts_over = false;
  std::string conflict;          // why no job may run here, if so
  bool lacks_meant_job = false;  // so a disk that is late may end the conflict

  bool has_two_saved_histories() const { return !fork.empty() && last->job_save > Superstep{}; }
  bool has_majority() const { return last->voters.are_mostly_among(last->ids); }
};

Past recall(const std::vector<Volunteer>& volunteers);

// For a launcher, whose disks have no agents yet to say what the command is.
Past recall(std::vector<Volunteer> disks, const Fingerprint& command,
            const std::string& resume_from);

// A launcher starts the worthiest disks first: those of the history to go on with, then those of
// the latest run, and among them those that had a seat.
std::tuple<bool, std::uint64_t, bool, Superstep> worth_of(const DiskRecord& record,
                                                          const Past& past);

// Why that disk must stay out of the run: it would lose a job save that the plan has not seen.
std::optional<std::string> reason_to_stay_out(const Plan& plan, const Volunteer& disk);

// Whether a machine's record, or the archive's, stands for a save that `retired` does not release.
bool guards_a_save(const DiskRecord& record, const std::vector<JobId>& retired,
                   const Retirements& retired_at = {});

// The job save that this machine's disk or archive names, unless it was asked to discard that.
Superstep job_save_known_to(const Volunteer& disk);

}  // namespace polder
