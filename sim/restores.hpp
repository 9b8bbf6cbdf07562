// After a job has finished, the user restores a backup of it and runs that for a while. Then disks
// come back from the history that was given up, and the user goes on with one of the two.
#pragma once

#include "check/ledger.hpp"

namespace polder::sim {

// The runs that a refusal offers to --resume-from. None if it is not for two histories.
std::vector<std::string> offered_runs(const Ending& refusal);

class Restores : public Observer {
 public:
  using RunOnce = std::function<void()>;  // on all hosts, until no agent is left

  Restores(World& world, const Ledger& ledger, std::uint64_t seed)
      : world_(world), ledger_(ledger), random_(seed) {}

  // Until `play`, it takes backups. From then on, it may cut the power.
  void on_effect(Agent& agent, Effect& effect) override;

  // Returns what came of it, or nothing if there were no two backups.
  std::string play(const RunOnce& run_once);

 private:
  // Of all disks at one moment.
  struct Backup {
    std::vector<Disk> disks;
    std::optional<Disk> archive;
    std::size_t machines = 0;
    std::uint64_t run = 0;
    Superstep job_save{};
  };

  void restore(const Backup& backup);
  void bring_back(const Backup& strays);
  std::optional<Ending> refusal() const;
  void choose_a_history(const RunOnce& run_once);

  World& world_;
  const Ledger& ledger_;
  Random random_;
  std::vector<Backup> backups_;
  bool is_playing_ = false;
  bool awaits_work_ = false;  // records count toward the cut only after a line or a job save
  std::optional<std::uint64_t> records_until_the_cut_;
};

}  // namespace polder::sim
