#pragma once

#include "check/ledger.hpp"

namespace polder::sim {

// Promise 1. What is reported as saved is held in two domains, or on three disks for a job save,
// which every seat's record names. No pod or resume goes back beyond it, and no drained machine
// takes a copy away that the job relies on. The check looks at the bytes in agents' memories and
// disks, not at what the protocol believes.
class CopyCheck : public Observer {
 public:
  // Beyond the promise, a pod may start from an older save before it finds that it must halt.
  // The run may then not finish.
  CopyCheck(World& world, Ledger& ledger, bool within_promise);

  // Whether the disks of this run's unhurt machines hold every seat's part of the last job save
  // that was reported or that their records name, or of a later one.
  bool named_save_survives() const;

  // The run has halted with all its memories and disks, and the next has all those disks.
  void expect_to_resume_from_memory() { due_after_halt_ = saved_; }
  Superstep expected() const { return due_after_halt_; }
  void expect_nothing() { due_after_halt_ = {}; }  // a fault has come first, or disks are away

  void on_run() override;
  void on_input(Agent& agent, Input& input) override;
  void on_effect(Agent& agent, Effect& effect) override;
  void on_commit(const StoreEntry& entry) override;

 private:
  // A replay may cut the same state into other pieces.
  using Versions = std::vector<std::vector<Digest>>;
  struct Copies {
    std::size_t domains = 1;
    std::size_t disks = 1;
  };
  struct PodSave {
    Position position;
    bool is_line = false;
    std::map<Rank, Versions> states;
  };
  struct PodRecord {
    std::map<std::uint64_t, PodSave> saves;  // by ordinal
    std::uint64_t reported = 0;
    std::uint64_t reported_line = 0;
    // As each view began. A leader that was replaced without its knowledge may count a pod save
    // yet.
    std::vector<std::uint64_t> reported_before;
  };

  void begin(const Plan& plan);
  void check_start(const Agent& agent, const to_worker::Start& start);
  void check_departure(const Agent& leaver);
  void hear(const Agent& reporter, const Status& status);
  void hear_saves(const Agent& reporter, const Status& status);
  void hear_job_save(const Agent& reporter, Superstep superstep);
  void require_copies(const Agent& claimant, Superstep superstep);
  void require_recorded(const Agent& reporter, Superstep superstep) const;
  std::vector<const Host*> unhurt_hosts() const;
  bool job_save_survives() const;  // the last that was reported
  bool is_held(Pod pod, const std::function<bool(const Position&)>& is_late_enough) const;
  std::size_t domains_holding(const Versions& versions) const;
  Copies room_for_copies(const std::vector<PodStatus>& pods) const;
  bool is_on_disks(Superstep oldest, const std::vector<const Host*>& hosts, Copies copies,
                   bool corrupt) const;

  World& world_;
  Ledger& ledger_;
  bool within_promise_;
  std::size_t first_agent_ = 0;  // of this run
  std::vector<PodRecord> pods_;
  std::map<std::pair<Rank, Digest>, std::uint64_t> ordinals_;  // of whole states
  JobId job_{};
  std::vector<Save> origins_;
  Superstep origin_superstep_{};
  Superstep saved_{};
  Superstep due_after_halt_{};
  Superstep job_save_{};             // the newest that was reported
  Superstep claimed_{};              // or that was put in a record, which comes first
  std::vector<Superstep> recorded_;  // by seat: the newest job save that a disk with it has named
  std::map<JobId, std::pair<Superstep, Superstep>> saves_of_jobs_;  // those two, by earlier job
  bool has_begun_ = false;
  std::optional<Pod> gone_back_;  // beyond a save that was reported, in this run
  std::set<const Agent*> drained_;
  std::set<const Agent*> departed_;  // of those, and with status 0
};

}  // namespace polder::sim
