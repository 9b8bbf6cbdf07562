#include "machine.hpp"

#include <numeric>
#include <utility>

namespace bench::fleet {

using Seconds = stencil::PaceMeter::Seconds;
using stencil::overlap;

double Machine::volume(const stencil::Frustum& shape, Index steps) const {
  const auto layer = [&](Index step) { return world_.land.work_in(shape.at(step)); };
  return steps == 0 ? 0
                    : static_cast<double>(steps) *
                          (layer(0) + 2 * layer((steps - 1) / 2) + 2 * layer(steps / 2) +
                           layer(steps - 1)) /
                          6;
}

void Machine::work(double amount) {
  const double end = core_.time_after(now_, amount);
  lap_busy_ += end - std::exchange(now_, end);
  lap_work_ += amount;
}

void Machine::carry(std::span<const stencil::Manifest> manifests) {
  const Options& options = world_.options;
  double nanoseconds = 0;
  const auto add = [&](const Box3& cells, double share) {
    nanoseconds += share * (world_.land.moving_in(cells) * options.halo_ns +
                            static_cast<double>(cells.size()) * options.resting_halo_ns);
  };
  for (const auto& [staircase, flat, recorded] : manifests) {
    for (const Box3& flight : staircase) add(flight, 1);
    add(flat, 0.6);
    add(recorded, 0.2);
  }
  lap_busy_ += nanoseconds * 1e-9;
  tally_.carrying += nanoseconds * 1e-9;
  spend(nanoseconds * 1e-9);
}

void Machine::step_rim(const stencil::Move& move, Index steps,
                       std::span<const stencil::Manifest> outgoing) {
  const auto& [options, grid, stride, creep, land, lines, map] = world_;
  catch_up();
  const double pyramid = volume(world_.zones(steps).pyramid(move.box), steps);
  const Box3 kept = grid.inset(overlap(move.box, move.next), steps * grid.reach);
  const double core = std::min(pyramid, static_cast<double>(steps) * land.work_in(kept));
  const double banked = bank_.empty() ? 0 : std::min(bank_.front(), pyramid);
  if (!bank_.empty()) bank_.pop_front();
  owed_ = std::max(0.0, core - banked);
  work(pyramid - std::max(core, banked));
  carry(outgoing);
  recover_if_due();
  tally_.useful += pyramid;
}

void Machine::run_ahead(double until, const stencil::Move& move, Index steps,
                        std::span<const stencil::Leg> later) {
  if (until <= now_) return;
  const stencil::Grid& grid = world_.grid;
  const double possible = core_.work_between(now_, until);
  double room = std::max(0.0, possible - owed_);
  owed_ -= possible - room;
  bank_.resize(std::max(bank_.size(), later.size()));
  stencil::Frustum shape = world_.zones(steps).pyramid(move.box);
  Box3 held = move.next;
  for (std::size_t at = 0; at < later.size() && room > 0; ++at) {
    const Box3 base = overlap(held, steps == 0 ? move.box : shape.at(steps));
    const Box3 roamed = grid.around(move.next, static_cast<Index>(at) * world_.creep);
    held = grid.inset(held, world_.creep);
    steps = later[at].steps;
    shape = stencil::Zones(world_.map.grid_for(grid, grid.origin_of(roamed, steps + 1)), steps)
                .pyramid(base);
    const double more = std::min(std::max(volume(shape, steps) - bank_[at], 0.0), room);
    bank_[at] += more;
    room -= more;
  }
  const double idle = possible > 0 ? (until - now_) * room / possible : 0;
  lap_busy_ += until - std::exchange(now_, until) - idle;
  lap_idle_ += idle;
  lap_work_ += possible - room;
}

void Machine::receive(const stencil::Move& move, Index steps,
                      std::span<const stencil::Manifest> incoming, std::span<const Box3> boxes) {
  const auto& [options, grid, stride, creep, land, lines, map] = world_;
  const Index travel = steps * grid.reach;
  if (const Box3 needed = world_.zones(steps).origin_of(move.next); !held_.covers(needed)) {
    const Box3 old = std::exchange(held_, grid.around(needed, stride / 3));
    const auto gained = static_cast<double>(held_.size() - overlap(held_, old).size());
    spend(gained * options.move_ns * 1e-9);
    tally_.moved += gained;
  }
  carry(incoming);

  box_ = move.next;
  const double leg = static_cast<double>(steps) * land.work_in(box_);
  const double legs_ahead = std::reduce(bank_.begin(), bank_.end(), -owed_) / std::max(leg, 1.0);
  lap_ = {.cells_in_leg = box_.size() * steps,
          .legs_in_stride =
              static_cast<double>(stride) / static_cast<double>(std::max<Index>(travel, 1)),
          .cells_ahead = static_cast<Index>(legs_ahead * static_cast<double>(box_.size() * steps))};
  tally_.useful += leg - volume(world_.zones(steps).pyramid(move.box), steps);
  const stencil::Zone gaps = world_.zones(steps).gaps(boxes, box_);
  for (Index step = 0; step < steps; ++step)
    gaps.for_each_part(grid.bounds, step, [&](const Box3& part) { owed_ += land.work_in(part); });
}

void Machine::catch_up() {
  work(std::exchange(owed_, 0));
  recover_if_due();
  if (!lap_) return;
  const double steps = std::exchange(lap_work_, 0) / std::max(world_.land.work_in(box_), 1.0);
  lap_->stepped_cells = static_cast<Index>(steps * world_.land.moving_in(box_));
  if (world_.knows_cost()) lap_->timed_work = Seconds(steps * world_.land.work_in(box_) * unit());
  lap_->all_cells = static_cast<Index>(steps * static_cast<double>(box_.size()));
  lap_->busy = Seconds(std::exchange(lap_busy_, 0));
  lap_->idle = Seconds(std::exchange(lap_idle_, 0));
  meter_.count(*std::exchange(lap_, std::nullopt));
}

double Machine::unit() const { return 1 / core_.work_between(now_, now_ + 1); }

void Machine::save() {
  spend(world_.options.save);
  useful_at_line_.push_back(tally_.useful);
}

// The replacement is as fast as the machine that was lost.
void Machine::recover_if_due() {
  for (; !crashes_.empty() && crashes_.front() < now_; crashes_.pop_front()) {
    const double crash = crashes_.front();
    const auto line = std::ranges::upper_bound(world_.lines, crash) - world_.lines.begin() - 1;
    const double replay = tally_.useful - useful_at_line_[line];
    now_ = std::max(now_, core_.time_after(crash + world_.options.restart, replay));
    tally_.outage += now_ - crash;
    ++tally_.crashes;
    meter_ = {};
    drop_bank();
  }
}

}  // namespace bench::fleet
