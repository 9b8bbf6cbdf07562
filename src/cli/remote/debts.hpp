// The machines whose hosts may hold the only copy of a result. A machine is in debt from when it
// has a seat until its host has sent all, in whichever run that is, or until its pod does again
// what it did since its last delivery. The debts lie in the launcher's --dir.
#pragma once

#include "cli/remote/transport/messages.hpp"
#include "cli/status/job_status.hpp"

namespace polder::remote {

struct Debt {
  std::string ledger;  // of its host, as in Placed
  MachineId machine{};
  std::string host;
  std::string run;
  std::string name;  // of its agent in that run
  JobId job{};
  Pod pod{};
  ViewNumber view{};            // in which it had a seat
  std::uint64_t delivered = 0;  // as ResultsRequest::ordinal, which has been answered
  POLDER_FIELDS(ledger, machine, host, run, name, job, pod, view, delivered)
};

// Machines wrote nothing before the positions with these ordinals.
using Beginnings = std::map<MachineId, std::uint64_t>;

// A job does not need its launcher's disk, so these ignore failures to write.
class Debts {
 public:
  explicit Debts(const std::filesystem::path& job) : folder_(job / ".polder-uncollected") {}

  const std::filesystem::path& folder() const { return folder_; }
  std::set<std::string> hosts() const;

  void add(const Debt& debt) const;  // unless it is there
  void note_delivery(const std::string& ledger, const ResultsRequest& request) const;

  // The host has sent all that it had when the round of the order's relay began. So it owes nothing
  // for earlier runs, nor for that relay's agents, except for those that are at work.
  void settle(const std::string& ledger, const Order& order,
              const std::set<MachineId>& at_work) const;

  // Drops those of other jobs, and those whose files a replay or a resume writes again.
  void forgive(const JobStatus& status, JobId job, const std::string& run,
               const Beginnings& beginnings = {}) const;

 private:
  std::filesystem::path file_of(const std::string& ledger, MachineId machine) const;
  std::vector<Debt> read(const std::filesystem::path& ledger) const;
  void remove(const Debt& debt) const;

  std::filesystem::path folder_;  // with a folder for each ledger, and there a file for each debt
};

}  // namespace polder::remote
