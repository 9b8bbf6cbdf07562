// All of a team's sweeps that are planned or under way, of any zones and legs. A sweep follows
// those that were added before it and that come within its reach, in its own stage or the one
// before.
#pragma once

#include "stencil/sweep.hpp"

namespace polder::stencil {

class SweepGraph {
 public:
  SweepGraph(const Setting& setting, RestMap& rest_map, Threads& threads)
      : setting_(setting), rest_map_(rest_map), threads_(threads) {}

  // Cuts a leg into stages, unless it has them. It asks which steps are watched.
  void open(const Leg& leg, const Grain& grain);

  // A zone of an open leg, after all zones from which it follows.
  void add(const Leg& leg, const Zone& zone, Task::Priority priority);
  Index volume_added() const { return volume_added_; }

  // Those that begin before that step: all, or the ones that come within reach of any of the boxes.
  std::vector<Task*> sweeps_before(Index step);
  std::vector<Task*> sweeps_before(Index step, std::span<const Box3> boxes);

  void drop_before(Index step);  // once they are done
  void drop_all();               // while the threads are paused

 private:
  struct PlannedStage {
    Stage stage;
    Point3 piece_size;
    std::deque<Zone> zones;
    std::deque<Sweep> sweeps;
    std::vector<Box3> reached;  // by sweep

    void for_each_near(const Box3& box, auto visit);
  };

  const Setting& setting_;
  RestMap& rest_map_;
  Threads& threads_;
  std::map<Index, PlannedStage> stages_;  // by first step
  Index volume_added_ = 0;
};

}  // namespace polder::stencil
