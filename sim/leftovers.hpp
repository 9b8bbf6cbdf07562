// What a run may find beside the disks of the last: those of other jobs, those of hosts that
// crashed long ago, and an archive.
#pragma once

#include "world/world.hpp"

namespace polder::sim {

inline constexpr JobId kFinishedStranger{1};
inline constexpr JobId kSavedStranger{2};

// Only hosts that have no record are given one.
void hand_out_foreign_disks(World& world, Random& random, JobId stranger);
bool return_old_disks(World& world, Random& random);  // false if none came back

// Keeps World::archive as the agents' disk threads would, but never deletes from it.
class ArchiveKeeper : public Observer {
 public:
  explicit ArchiveKeeper(World& world) : world_(world) {}

  void on_boot(Volunteer& volunteer) override;
  void on_input(Agent& agent, Input& input) override;

 private:
  World& world_;
};

}  // namespace polder::sim
