#include "stencil/sweep_graph.hpp"

namespace polder::stencil {

void SweepGraph::PlannedStage::for_each_near(const Box3& box, auto visit) {
  for (std::size_t at = 0; at < reached.size(); ++at) {
    if (!intersection(reached[at], box).empty()) visit(sweeps[at]);
  }
}

void SweepGraph::open(const Leg& leg, const Grain& grain) {
  const core::RawRules& rules = *setting_.rules;
  const Index count = stages_.contains(leg.first) ? 0 : ceiling_of(leg.steps, grain.steps);
  for (Index number = 0; number < count; ++number) {
    const Leg steps = part_of(leg, count, number);
    PlannedStage& planned = stages_[steps.first];
    planned.piece_size = grain.cells;
    planned.stage = rules.rests
                        ? Stage{steps, {}, &rest_map_.at(steps.first), &rest_map_.at(steps.end())}
                        : Stage{steps};
  }
  for (auto at = stages_.lower_bound(leg.first); at != stages_.lower_bound(leg.end()); ++at) {
    Stage& stage = at->second.stage;
    stage.watched.clear();
    for (Index step = stage.first; step < stage.end(); ++step) {
      stage.watched.push_back(rules.watches && rules.watches(step));
    }
  }
}

void SweepGraph::add(const Leg& leg, const Zone& zone, Task::Priority priority) {
  std::vector<Task*> added;
  const Box3 outline = hull(zone.within[0].first, zone.within[0].at(leg.steps));
  const Grid grid = setting_.reach_map.grid_for(setting_.grid, outline);
  for (auto at = stages_.lower_bound(leg.first); at != stages_.lower_bound(leg.end()); ++at) {
    PlannedStage& planned = at->second;
    const Zone& part = planned.zones.emplace_back(zone.after(at->first - leg.first));
    added.clear();
    for (const Piece& piece :
         cut_into_pieces(grid, part, planned.stage.steps, planned.piece_size)) {
      Sweep& sweep = planned.sweeps.emplace_back(priority, setting_, planned.stage, part, piece);
      const auto follow = [&](Sweep& other) { sweep.follow(other); };
      planned.for_each_near(piece.hull, follow);
      if (at != stages_.begin()) std::prev(at)->second.for_each_near(piece.hull, follow);
      planned.reached.push_back(setting_.grid.origin_of(piece.hull, 1));
      added.push_back(&sweep);
      volume_added_ += piece.volume;
    }
    threads_.add(added);
  }
}

std::vector<Task*> SweepGraph::sweeps_before(Index step) {
  return sweeps_before(step, std::array{setting_.grid.limits()});
}

std::vector<Task*> SweepGraph::sweeps_before(Index step, std::span<const Box3> boxes) {
  std::vector<Task*> found;
  for (auto at = stages_.begin(); at != stages_.lower_bound(step); ++at) {
    for (const Box3& box : boxes)
      at->second.for_each_near(box, [&](Sweep& sweep) { found.push_back(&sweep); });
  }
  return found;
}

void SweepGraph::drop_before(Index step) {
  stages_.erase(stages_.begin(), stages_.lower_bound(step));
  rest_map_.drop_before(step);
}

void SweepGraph::drop_all() {
  threads_.drop_all();
  stages_.clear();
  volume_added_ = setting_.tally.passed;
}

}  // namespace polder::stencil
