// Takes a team's cells through the legs of one stint, on the program's thread. For each leg it
// gives the threads the rim and the core of its pyramid, sends the rim once that is stepped, and
// gives them the gaps once the partners' cells have come. It does not wait for the core or the gaps
// before it goes on to the next leg, so the threads always have work.
#pragma once

#include "stencil/cell_owner.hpp"
#include "stencil/exchange.hpp"
#include "stencil/run_ahead.hpp"
#include "stencil/timekeeper.hpp"

namespace polder::stencil {

class LegRunner {
 public:
  LegRunner(CellOwner& owner, const CellOwner::Stint& stint);
  ~LegRunner();

  void run();
  void wait_for_review();  // in place of run()

 private:
  enum class Part : std::uint8_t { kRim, kCore, kGaps };

  void get_ready();
  void prepare_for(std::size_t leg);
  void add_pyramids(std::span<const Leg> legs);
  Box3 cells_within(Index moves) const;
  void prepare_from(std::size_t pyramid);

  void take_leg(std::size_t number);
  void note_leg() const;
  FirstActiveSteps moving_cells();
  void check_reach(const FirstActiveSteps& moving);
  void report_work(const FirstActiveSteps& moving);
  void report_pace();
  Planners::Post write_post(std::span<const Prospect> prospects);
  void send(const Zones& zones, Exchange& exchange, const Planners::Post& post);
  void hold_next_box(const Zones& zones);
  void receive(const Exchange& exchange, std::vector<core::Packet> packets);
  void end_leg();
  void finish_before(Index step);

  // Gives the threads what is new of a zone, beside the shape that its pyramid had before.
  void add(std::size_t pyramid, Part part, Zone zone, const Frustum& done = {});
  void start_threads();
  void wait_for(std::span<Task* const> sweeps);
  void start_running_ahead(const Box3& next);
  bool grow_a_pyramid(const Box3& next);

  Grain grain() const;
  Account account(const Box3& next) const;
  const Leg& leg() const { return pyramids_.front().leg; }
  Index steps_ahead() const { return leg().first - owner_.setting_.present; }
  bool has_peers() const { return !owner_.planners_ || owner_.planners_->has_peers(); }

  CellOwner& owner_;
  CellOwner::Stint stint_;
  core::Effort& effort_;
  Threads& threads_;
  Timekeeper time_;
  std::deque<Pyramid>& pyramids_;
  bool works_alone_;  // so that the program's thread steps the cells
  std::optional<IdleWork> running_ahead_;
  Unrest unrest_;  // at the start
  LoadReport report_;
  core::Effort before_lap_;
  Index passed_before_lap_;
  std::optional<PaceMeter::Lap> lap_;  // of a leg that has ended, but for its last sweeps
  std::chrono::nanoseconds moving_{};  // in this lap
};

}  // namespace polder::stencil
