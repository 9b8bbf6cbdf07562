// Takes a team's cells through the legs of one stint. In each leg it steps the rim of its pyramid,
// sends that, steps the core, runs ahead until its partners' cells have come, and fills the gaps.
#pragma once

#include "stencil/cell_owner.hpp"
#include "stencil/exchange.hpp"
#include "stencil/run_ahead.hpp"
#include "stencil/timekeeper.hpp"

namespace polder::stencil {

class LegRunner {
 public:
  LegRunner(CellOwner& owner, const CellOwner::Stint& stint);

  void run();
  void wait_for_review();  // in place of run()

 private:
  void add_pyramids(std::span<const Leg> legs);
  Box3 cells_within(Index moves) const;
  void prepare_from(std::size_t pyramid);
  void check_reach(const Box3& done, const FirstActiveSteps& first_steps) const;
  bool has_peers() const { return owner_.planners_ && owner_.planners_->has_peers(); }
  bool is_at_start() const { return pyramids_.front().leg.first == stint_.legs.front().first; }
  void take_leg(std::span<const Prospect> prospects);
  LoadReport observe_report(const FirstActiveSteps& first_steps);

  // Gives the pyramid a wider base, and takes what it had before out of the `zones`.
  FirstActiveSteps widen(std::size_t pyramid, const Box3& base, std::span<Zone> zones);
  void step(std::size_t pyramid, const Zone& zone, const FirstActiveSteps& first_steps,
            const FirstActiveSteps& settling, const std::function<void()>& errand = {});

  std::vector<core::Packet> run_ahead_until_packets_come(const Box3& next);
  bool grow_a_pyramid(const Box3& next);
  void fill_gaps(const Zones& zones, const Exchange& exchange, std::span<const core::Bytes> forms);
  void end_leg();
  RestMap::Survey survey(std::size_t pyramid) const;

  CellOwner& owner_;
  CellOwner::Stint stint_;
  core::Effort& effort_;
  Timekeeper time_;
  std::deque<Pyramid>& pyramids_;
  LoadReport report_;
  PaceMeter::Lap lap_;
};

}  // namespace polder::stencil
