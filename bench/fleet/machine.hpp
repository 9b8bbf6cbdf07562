// One team in virtual time. It does what a LegRunner does, with volumes in place of cells.
#pragma once

#include <deque>

#include "land.hpp"
#include "played_core.hpp"
#include "stencil/itinerary.hpp"
#include "stencil/load_report.hpp"
#include "stencil/schedule.hpp"
#include "stencil/zones.hpp"

namespace bench::fleet {

namespace stencil = polder::stencil;

struct World {
  const Options& options;
  stencil::Grid grid;  // with the reach of the rules
  Index stride = 0;
  Index creep = 0;
  Land land{options};
  std::vector<double> lines{0};  // when each came to count
  stencil::ReachMap map{grid.with_reach(1)};

  stencil::Zones zones(Index steps) const { return {grid, steps, &map}; }

  // As the library sees the land.
  bool knows_cost() const { return options.gives_cost && !options.is_wet; }
  double known_work_in(const Box3& box) const {
    return knows_cost() ? land.guess_in(box) : land.moving_in(box);
  }
};

class Machine {
 public:
  struct Tally {
    double useful = 0;  // work
    double moved = 0;   // cells
    double outage = 0;
    int crashes = 0;
    double carrying = 0;  // seconds
  };

  Machine(const World& world, int number) : world_(world), core_(world.options, number) {}

  void plan_crash(double time) { crashes_.push_back(time); }

  // The three parts of a leg: up to its sending, the wait, and the gaps. A review has only a wait.
  void step_rim(const stencil::Move& move, Index steps,
                std::span<const stencil::Manifest> outgoing);
  void run_ahead(double until, const stencil::Move& move, Index steps,
                 std::span<const stencil::Leg> later);
  void receive(const stencil::Move& move, Index steps, std::span<const stencil::Manifest> incoming,
               std::span<const Box3> boxes);

  void catch_up();  // with the legs that it has exchanged
  void drop_bank() { bank_.clear(); }
  void spend(double seconds) { now_ += seconds; }
  void save();

  double unit() const;  // seconds for an ordinary cell, about now
  double now() const { return now_; }
  stencil::Pace pace() const { return meter_.pace(); }
  const PlayedCore& core() const { return core_; }
  const Tally& tally() const { return tally_; }

 private:
  double volume(const stencil::Frustum& shape, Index steps) const;
  void work(double amount);
  void carry(std::span<const stencil::Manifest> manifests);
  void recover_if_due();

  const World& world_;
  PlayedCore core_;
  double now_ = 0;
  double owed_ = 0;          // work, of the legs so far
  std::deque<double> bank_;  // what is done of each later leg
  stencil::PaceMeter meter_;
  std::optional<stencil::PaceMeter::Lap> lap_;
  Box3 box_;
  Box3 held_;  // whose constants it has
  double lap_work_ = 0;
  double lap_busy_ = 0;
  double lap_idle_ = 0;
  std::deque<double> crashes_;
  std::vector<double> useful_at_line_{0};
  Tally tally_;
};

}  // namespace bench::fleet
