#include "stencil/leg_runner.hpp"

#include <atomic>

#include "model/operations.hpp"
#include "stencil/reach_check.hpp"
#include "stencil/sweep.hpp"

namespace polder::stencil {
namespace {

std::chrono::nanoseconds busy_time(const core::Effort& effort) {
  return effort.stepping + effort.packing + effort.planning;
}

template <class Look, class Value = std::invoke_result_t<Look>>
Value observe(core::Worker& worker, core::StepId step, Look look) {
  const auto in_bytes = [&] {
    const Value value = look();
    const Bytes bytes = core::bytes_of(value);
    return std::vector(bytes.begin(), bytes.end());
  };
  return load_unaligned<Value>(worker.observe_privately(step, in_bytes, sizeof(Value)).data());
}

}  // namespace

LegRunner::LegRunner(CellOwner& owner, const CellOwner::Stint& stint)
    : owner_(owner),
      stint_(stint),
      effort_(owner.worker_.effort()),
      time_(effort_, owner.threads_.count()),
      pyramids_(owner.pyramids_) {}

void LegRunner::run() {
  owner_.hold(owner_.box());
  owner_.load_constants();
  for (std::size_t at = 0; at < stint_.legs.size(); ++at) {
    // A team that is left with no cells cannot tell where its next ones will be.
    const bool is_lost = owner_.itinerary_.own.next.empty();
    if (pyramids_.empty()) add_pyramids(stint_.legs.subspan(at, is_lost ? 1 : std::dynamic_extent));
    const Box3 needed = cells_within(0);
    const auto lacks = [&](const Pyramid& pyramid) {
      return overlap(pyramid.prepared, needed) != needed;
    };
    if (stint_.rules.settle_before && std::ranges::any_of(pyramids_, lacks)) prepare_from(0);
    if (at == 0 && !is_lost && !stint_.later_legs.empty()) add_pyramids(stint_.later_legs);
    time_.book(effort_.planning);
    take_leg(stint_.prospects.subspan(at));
  }
}

// As in a leg of no steps, in which no cut moves.
void LegRunner::wait_for_review() {
  pyramids_.push_front({.leg = stint_.legs.front(), .base = owner_.box()});
  owner_.worker_.begin_swap(stint_.step, {}, {});
  run_ahead_until_packets_come(owner_.box());
  time_.book(effort_.waiting);
  pyramids_.pop_front();
}

void LegRunner::add_pyramids(std::span<const Leg> legs) {
  for (const Leg& leg : legs) pyramids_.push_back({leg});
  owner_.networks_.look_ahead(legs.back().end() - pyramids_.front().leg.first);
  prepare_from(pyramids_.size() - legs.size());
}

// That the team may step in the present leg, or after so many more moves of the cuts.
Box3 LegRunner::cells_within(Index moves) const {
  const Move& own = owner_.itinerary_.own;
  Index most_steps = 0;
  for (const Pyramid& pyramid : pyramids_) most_steps = std::max(most_steps, pyramid.leg.steps);
  const Box3 roamed = stint_.grid.around(own.next, moves * owner_.stride_);
  return hull(own.box, stint_.grid.origin_of(roamed, most_steps));
}

// All that the cuts could reach is many times the box, and they seldom go far. So rules that can be
// prepared again get only a margin.
void LegRunner::prepare_from(std::size_t pyramid) {
  constexpr Index kMovesInMargin = 2;
  const core::RawRules& rules = stint_.rules;
  const Box3 cells = cells_within(rules.settle_before ? kMovesInMargin : std::ssize(pyramids_) - 1);
  std::vector<Box3> stirred;
  if (rules.prepare && !cells.empty()) {
    stirred = rules.prepare(cells, pyramids_[pyramid].leg.first, pyramids_.back().leg.end());
  }
  std::ranges::copy(owner_.networks_.cells_with_nodes(cells), std::back_inserter(stirred));
  for (; pyramid < pyramids_.size(); ++pyramid) {
    Pyramid& later = pyramids_[pyramid];
    later.prepared = cells;
    later.stirred = stirred;
    later.watched.clear();
    for (Index step = later.leg.first; step < later.leg.end(); ++step) {
      later.watched.push_back(rules.watches && rules.watches(step));
    }
  }
}

void LegRunner::take_leg(std::span<const Prospect> prospects) {
  const core::Effort before = effort_;
  const Leg leg = pyramids_.front().leg;
  const Move own = owner_.itinerary_.own;
  FieldStorage& storage = owner_.storage_;
  const Zones zones(stint_.grid, leg.steps);
  std::array<Zone, 2> rim_and_core = zones.rim_and_core(own.box, own.next);
  const Box3 done = pyramids_.front().base;
  const FirstActiveSteps first_steps = widen(0, own.box, rim_and_core);
  const FirstActiveSteps settling = owner_.rest_map_.settling(pyramids_.front().findings);
  if (is_at_start()) check_reach(done, first_steps);
  Exchange exchange(zones, owner_.itinerary_, owner_.networks_);
  const auto post = has_peers() ? owner_.planners_->write(observe_report(first_steps), prospects)
                                : PlannerTree::Post{};
  if (is_at_start()) owner_.boundary_copy_.clear();  // a save's footprint has ended by now
  // Or what is sent of the other buffer would depend on the past, and differ in a replay.
  for (const Box3& cells : zones.lowest_stair(own.box)) storage.mirror(cells);
  time_.book(effort_.planning);

  step(0, rim_and_core[0], first_steps, settling);
  auto packed = owner_.packer_.pack(storage, leg.steps, exchange.outgoing(), owner_.threads_);
  time_.book(effort_.packing);
  const auto send = [&] { exchange.send(owner_.worker_, stint_.step, packed, post); };
  step(0, rim_and_core[1], first_steps, settling, [&] { time_.step_aside(effort_.packing, send); });

  // Only now, as the next box may be far away, and all that it lacks has been packed.
  std::chrono::nanoseconds moving{};
  owner_.hold(stint_.grid.origin_of(own.next, leg.steps));
  time_.book(moving);
  const std::vector<core::Packet> packets = run_ahead_until_packets_come(own.next);
  time_.book(effort_.waiting);
  owner_.load_constants();  // or it could read no array, between the halves of the boundary
  time_.book(moving);
  fill_gaps(zones, exchange, exchange.open(packets, owner_.planners_));

  // Without the move, or a team that has just moved would look slow and move again.
  lap_.busy = busy_time(effort_) - busy_time(before);
  lap_.idle = effort_.waiting - before.waiting;
  effort_.planning += moving;
  end_leg();
}

// Where the pyramid is not yet `done`, so that all cells are of one step.
void LegRunner::check_reach(const Box3& done, const FirstActiveSteps& first_steps) const {
  const Leg& leg = pyramids_.front().leg;
  const std::vector<Box3> flat = difference({&owner_.box(), 1}, {&done, 1});
  if (leg.steps == 0 || stint_.rules.has_checked_views || flat.empty()) return;
  refuse_overreach(
      owner_.worker_, stint_.grid,
      find_overreach(stint_.grid, owner_.storage_, std::ranges::max(flat, {}, &Box3::size),
                     first_steps, stint_.rules, leg.first));
}

// Where cells rest follows from when they were looked at, which a replay does not repeat.
LoadReport LegRunner::observe_report(const FirstActiveSteps& first_steps) {
  if (is_at_start()) {
    report_.box = owner_.box();
    const auto look = [&] { return activity_in(stint_.grid, report_.box, first_steps); };
    report_.activity = stint_.rules.rests ? observe(owner_.worker_, stint_.step, look) : look();
  }
  report_.pace = observe(owner_.worker_, stint_.step, [&] { return owner_.meter_.pace(); });
  return report_;
}

RestMap::Survey LegRunner::survey(std::size_t pyramid) const {
  const Leg& leg = pyramids_[pyramid].leg;
  return {stint_.grid,
          stint_.rules,
          owner_.legs_taken_ + static_cast<Index>(pyramid),
          leg.first - pyramids_.front().leg.first,
          leg.steps,
          pyramids_[pyramid].stirred};
}

FirstActiveSteps LegRunner::widen(std::size_t pyramid, const Box3& base, std::span<Zone> zones) {
  Pyramid& grown = pyramids_[pyramid];
  const Box3 old = std::exchange(grown.base, base);
  if (!old.empty()) {
    POLDER_ASSERT(base.covers(old));
    const Frustum done = Zones(stint_.grid, grown.leg.steps).pyramid(old);
    for (Zone& zone : zones) zone.without.insert(zone.without.begin(), done);
  }
  lap_.all_cells += (base.size() - old.size()) * grown.leg.steps;
  const std::vector<Box3> pieces = difference({&base, 1}, {&old, 1});
  if (!stint_.later_legs.empty() && grown.leg.first == stint_.later_legs.front().first) {
    for (const Box3& piece : pieces) owner_.boundary_copy_.add(piece, survey(pyramid).steps_ahead);
  }
  return owner_.rest_map_.survey_base(survey(pyramid), owner_.box(), pieces, grown.findings);
}

void LegRunner::step(std::size_t pyramid, const Zone& zone, const FirstActiveSteps& first_steps,
                     const FirstActiveSteps& settling, const std::function<void()>& errand) {
  const Leg& leg = pyramids_[pyramid].leg;
  time_.step([&] {
    Sweep sweep(stint_.grid, owner_.storage_, stint_.rules, leg, survey(pyramid).steps_ahead,
                pyramids_[pyramid].watched);
    sweep.step(zone, first_steps, settling, owner_.threads_, errand);
    effort_.useful_cells += sweep.useful_cells();
    effort_.repeated_cells += sweep.repeated_cells();
    lap_.stepped_cells += sweep.useful_cells();
  });
}

// Only the program's thread may call the worker, so that one waits. An interpreter's kernel may
// depend on the settings of its thread.
std::vector<core::Packet> LegRunner::run_ahead_until_packets_come(const Box3& next) {
  if (pyramids_.size() == 1 || !has_peers() || stint_.rules.has_checked_views)
    return owner_.worker_.end_swap(stint_.step);
  std::vector<core::Packet> packets;
  std::atomic<bool> is_waiting = true;
  const auto run_ahead = [&, waiter = std::this_thread::get_id()] {
    while (std::this_thread::get_id() != waiter && is_waiting && grow_a_pyramid(next)) continue;
  };
  owner_.waiters_.run(run_ahead, [&] {
    packets = owner_.worker_.end_swap(stint_.step);
    is_waiting = false;
  });
  return packets;
}

bool LegRunner::grow_a_pyramid(const Box3& next) {
  const std::optional<Growth> growth =
      next_growth(stint_.grid, pyramids_, next, owner_.stride_, owner_.threads_.count());
  if (!growth) return false;
  const auto& [at, base] = *growth;
  Zone zone{{Zones(stint_.grid, pyramids_[at].leg.steps).pyramid(base), {base}}, {}, base};
  const FirstActiveSteps first_steps = widen(at, base, {&zone, 1});
  const FirstActiveSteps settling = owner_.rest_map_.settling(pyramids_[at].findings);
  time_.book(effort_.planning);
  step(at, zone, first_steps, settling);
  return true;
}

void LegRunner::fill_gaps(const Zones& zones, const Exchange& exchange,
                          std::span<const Bytes> forms) {
  RestMap& rest_map = owner_.rest_map_;
  for (const Manifest& manifest : exchange.incoming()) {
    rest_map.forget(manifest.flat);
    for (const Box3& flight : manifest.staircase) rest_map.forget(flight);
  }
  unpack(owner_.storage_, pyramids_.front().leg.steps, exchange.incoming(), forms, owner_.threads_);
  time_.book(effort_.packing);
  const Box3& next = owner_.itinerary_.own.next;
  const FirstActiveSteps first_steps =
      rest_map.survey_staircases(survey(0), zones.under_gaps(exchange.boxes(), next));
  time_.book(effort_.planning);
  const FirstActiveSteps all(stint_.grid);  // nothing is known of the past of others' cells
  step(0, zones.gaps(exchange.boxes(), next), first_steps, all);
}

void LegRunner::end_leg() {
  const Index steps = pyramids_.front().leg.steps;
  const Move own = owner_.itinerary_.own;
  pyramids_.pop_front();
  owner_.storage_.pass(steps);
  owner_.itinerary_ =
      owner_.planners_ ? owner_.planners_->itinerary() : Itinerary{{own.rank, own.next, own.next}};
  POLDER_ASSERT(owner_.box() == own.next);
  ++owner_.legs_taken_;

  lap_.legs_in_stride = static_cast<double>(owner_.stride_) /
                        static_cast<double>(std::max<Index>(steps * stint_.grid.reach, 1));
  lap_.cells_in_leg = own.next.size() * steps;
  for (const Pyramid& pyramid : pyramids_) {
    if (pyramid.base.empty()) break;
    lap_.legs_ahead +=
        static_cast<double>(pyramid.base.size()) / static_cast<double>(own.next.size());
  }
  owner_.meter_.count(std::exchange(lap_, {}));
}

}  // namespace polder::stencil
