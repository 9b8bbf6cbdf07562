// Bugs that the simulator plants, by tampering with what goes into and out of the protocol, to show
// that its checks would catch them.
#pragma once

#include "protocol/messages/letter.hpp"
#include "world/world.hpp"

namespace polder::sim {

enum class Plant : std::uint8_t {
  kNone,
  kEarlyCount,       // a member reports copies of a save that it has not fetched yet
  kEarlySync,        // a file is reported written before it is
  kEarlyTrim,        // logs are trimmed as soon as a round is passed, not when it is saved
  kMissedDuplicate,  // a batch that was sent twice is taken again, as the next round's
  kStaleVersion,     // a read is answered from the publication before the right one
  kHiddenStranger,   // a disk with another job's save is offered as blank
  kHiddenSave,       // disks are offered without their job save
  kHiddenCauses,     // disks are offered without their cause logs
  kEarlyCauses,      // lines are printed although the disks' cause logs do not reach them
  kHiddenFork,       // each disk claims that its run has seen all earlier ones to their end
  kEveryVote,        // each disk casts all votes
  kSharedDomain,     // agents on one host take themselves for separate failure domains
  kEarlyLeave,       // a drained machine leaves as soon as its pod's copies in memory are whole
};

const std::map<std::string, Plant>& plants_by_name();

class Saboteur : public Observer {
 public:
  Saboteur(World& world, Plant plant) : world_(world), plant_(plant) {}

  void on_boot(Volunteer& volunteer) override;
  void on_run() override { has_plan_ = false; }
  void on_commit(const StoreEntry& entry) override;
  void on_input(Agent& agent, Input& input) override;
  void on_effect(Agent& agent, Effect& effect) override;

 private:
  struct LastBatch {
    Round round{};
    std::vector<Parcel> parcels;
    bool was_resent = false;
  };

  void follow_all_earlier_runs(DiskRecord& record) const;
  void tamper(LetterBody& message);
  void claim_all_copies(Report& report) const;
  void trim_passed_rounds(Orders& orders) const;
  void mistake_resent_batch(RoundMessage& message);

  World& world_;
  Plant plant_;
  bool has_plan_ = false;
  std::map<std::pair<Rank, Level>, Versions> last_publications_;
  std::map<Pod, Round> passed_;  // at the job level
  std::map<std::tuple<Seat, Seat, Level>, LastBatch> batches_;
};

}  // namespace polder::sim
