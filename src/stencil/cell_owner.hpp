// The worker that holds a team's cells, and takes them through one leg after another.
#pragma once

#include "model/environment.hpp"
#include "stencil/census_taker.hpp"
#include "stencil/packed_cells.hpp"
#include "stencil/planners.hpp"
#include "stencil/run_ahead.hpp"
#include "stencil/sweep_graph.hpp"

namespace polder::stencil {

class LegRunner;

class CellOwner {
 public:
  // Legs that follow each other within one superstep.
  struct Stint {
    core::StepId step{};
    const core::RawRules& rules;
    Grid grid;  // with the reach of those rules
    std::span<const Leg> legs;
    std::span<const Prospect> prospects;  // of those legs, and of the kMostLegsAhead after them
    std::span<const Leg> later_legs;      // of the next superstep, if a team may run on into them
    CensusTaker* census = nullptr;        // if one rides on the last leg
    bool opens_steps = false;             // its legs have none, but fit the cuts to the first
    Index creep = 0;  // no cut moves further in a leg that teams may run ahead into

    // That leg by itself, and the legs after it.
    Stint only(std::size_t leg) const;
    Stint after(std::size_t leg) const;
  };

  // It starts with an equal share among the `teams`, or with nothing if it leads none of them.
  CellOwner(core::Worker& worker, const Grid& grid, const Teams& teams, int threads, Index stride,
            std::span<const core::FieldSpec> fields, std::span<const core::NetworkSpec> networks);

  const Box3& box() const { return itinerary_.own.box; }
  void lay_out() { hold(box()); }
  core::RawSlice own();
  Threads& threads() { return threads_; }
  void load_constants() { storage_.load_constants(); }

  // Once cells may have changed. Any thread may call it.
  void forget_rest() { rest_map_.forget(); }
  void begin_advance(const core::RawRules& rules);

  // With their exchanges. A leg that jumps must be a stint by itself.
  void take(const Stint& stint);
  bool will_jump() const { return planners_ && planners_->jumps(); }

  // Runs ahead through the boundary of a review.
  void wait_for_review(const Stint& stint);
  // While that is so, own() has the cells of the last superstep's end.
  void show_boundary(bool is_shown) { boundary_copy_.show(is_shown); }
  // Undoes all steps beyond the last stint, which ended with that step.
  void turn_back(const core::RawRules& rules, Index end);

  // All captains must know the same map of the reach in a leg. The first census brings it.
  ReachMap& reach_map() { return reach_map_; }
  void learn_reach(std::span<const Account> accounts);

  void aim_groups(const Census& census) {
    planners_.value().aim_groups(census.loads, census.shares);
  }
  // After a turn back. The next leg jumps to those cuts.
  void follow(const Recut& recut, const Teams& teams);
  // The present leg is then the last, unless it follows a re-cut.
  void drop_planners() { planners_.reset(); }

  // Takes one leg, from equal areas among `before` to equal areas among `after`.
  void hand_over(const Stint& stint, const Teams& before, const Teams& after);

  // Nothing until it has held cells.
  std::optional<Planners::State> plans() const;
  // The bytes last until the packer's next use.
  std::vector<core::Bytes> pack_cells(Packer& packer);
  std::string pack_networks() { return networks_.pack({{grid_, 0}, box(), box()}); }
  void load(Planners::State plans, core::Bytes cells, core::Bytes networks);
  std::uint64_t digest_of_sample(std::uint64_t seed) const;

 private:
  friend class LegRunner;

  void run(const Stint& stint, void (LegRunner::*work)());
  void join(const Teams& teams);
  void hold(const Box3& needed);

  core::Worker& worker_;
  Grid grid_;
  Index stride_;
  Threads threads_;
  std::optional<Planners> planners_;  // none in the last leg of their plans
  Itinerary itinerary_;               // of the present leg
  PaceMeter meter_;
  Scales scales_{grid_};
  Networks networks_;
  FieldStorage storage_;
  RestMap rest_map_;
  ReachMap reach_map_{grid_};
  std::deque<Pyramid> pyramids_;  // of the legs that are prepared, from the present one
  BoundaryCopy boundary_copy_{storage_};
  Packer packer_;
  Tally tally_;
  Setting setting_{storage_, boundary_copy_, tally_, reach_map_, scales_, grid_};
  SweepGraph sweeps_{setting_, rest_map_, threads_};
  bool watches_reach_ = is_set(kCheckReachVariable);
};

}  // namespace polder::stencil
