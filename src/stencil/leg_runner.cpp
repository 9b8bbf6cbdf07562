#include "stencil/leg_runner.hpp"

#include "model/operations.hpp"
#include "model/timeline.hpp"
#include "stencil/reach_check.hpp"
#include "stencil/weighing.hpp"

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

// An interpreter's kernel may depend on the settings of its thread.
LegRunner::LegRunner(CellOwner& owner, const CellOwner::Stint& stint)
    : owner_(owner),
      stint_(stint),
      effort_(owner.worker_.effort()),
      threads_(owner.threads_),
      time_(effort_, threads_),
      pyramids_(owner.pyramids_),
      works_alone_(threads_.count() == 1 && (stint.rules.has_checked_views || !has_peers())),
      before_lap_(effort_),
      passed_before_lap_(owner.tally_.passed) {
  Setting& setting = owner.setting_;
  setting.grid = stint.grid;
  setting.rules = &stint.rules;
  setting.present = stint.legs.front().first;
  setting.copied_step.reset();
  if (!stint.later_legs.empty()) setting.copied_step = stint.later_legs.front().first;
}

LegRunner::~LegRunner() {
  threads_.pause();
  effort_.useful_cells += owner_.tally_.useful.exchange(0);
  effort_.repeated_cells += owner_.tally_.repeated.exchange(0);
  time_.book(effort_.stepping);
}

void LegRunner::get_ready() {
  const bool is_mapped = maps_reach(stint_.grid, stint_.rules);
  owner_.hold(stint_.grid.origin_of(owner_.box(), is_mapped ? 1 : 0));
  owner_.load_constants();
  if (is_mapped && !has_peers() && !owner_.reach_map_.known())
    owner_.reach_map_.learn(account({}).far_tiles);
  if (stint_.rules.rests) {
    owner_.rest_map_.recall(stint_.rules, owner_.box(), owner_.setting_.present);
    unrest_ = owner_.rest_map_.at(owner_.setting_.present).unrest_in(owner_.box());
  } else {
    owner_.rest_map_.forget();
  }
  timeline::note("got_ready");
}

Account LegRunner::account(const Box3& next) const {
  Account account{report_, next};
  if (maps_reach(stint_.grid, stint_.rules) && !owner_.reach_map_.known())
    account.far_tiles = owner_.reach_map_.survey(owner_.storage_.slice(owner_.box()), stint_.rules);
  return account;
}

Grain LegRunner::grain() const {
  const Grid grid = owner_.reach_map_.grid_for(stint_.grid, owner_.box());
  return grain_for(grid, owner_.box(), threads_.count(), unrest_);
}

void LegRunner::run() {
  get_ready();
  for (std::size_t at = 0; at < stint_.legs.size(); ++at) {
    prepare_for(at);
    timeline::note("prepared");
    take_leg(at);
    if (stint_.rules.passes) stint_.rules.passes(stint_.legs[at].first);
  }
  finish_before(stint_.legs.back().end());
  threads_.pause();
  owner_.storage_.pass(stint_.legs.back().end() - owner_.setting_.present);
}

// As in a leg of no steps, in which no cut moves.
void LegRunner::wait_for_review() {
  pyramids_.push_front({.leg = stint_.legs.front(), .base = owner_.box()});
  if (stint_.census != nullptr) {
    get_ready();
    report_work(moving_cells());
    report_pace();
    stint_.census->give(stint_.step, account(owner_.box()));
  }
  owner_.worker_.begin_swap(stint_.step, {}, {});
  start_threads();
  start_running_ahead(owner_.box());
  owner_.worker_.end_swap(stint_.step);
  time_.book(effort_.waiting);
  running_ahead_.reset();
  pyramids_.pop_front();
}

void LegRunner::prepare_for(std::size_t leg) {
  // A team that is left with no cells cannot tell where its next ones will be.
  const bool is_lost = owner_.itinerary_.own.next.empty();
  if (pyramids_.empty()) add_pyramids(stint_.legs.subspan(leg, is_lost ? 1 : std::dynamic_extent));
  const Box3 needed = cells_within(0);
  const auto lacks = [&](const Pyramid& pyramid) {
    return overlap(pyramid.prepared, needed) != needed;
  };
  if (stint_.rules.settle_before && std::ranges::any_of(pyramids_, lacks)) prepare_from(0);
  if (leg == 0 && !is_lost && !stint_.later_legs.empty()) add_pyramids(stint_.later_legs);
}

void LegRunner::add_pyramids(std::span<const Leg> legs) {
  for (const Leg& leg : legs) pyramids_.push_back({leg});
  prepare_from(pyramids_.size() - legs.size());
  owner_.networks_.look_ahead(legs.back().end() - owner_.setting_.present);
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
  finish_before(leg().first);
  threads_.pause();
  const core::RawRules& rules = stint_.rules;
  const Box3 cells = cells_within(rules.settle_before ? kMovesInMargin : std::ssize(pyramids_) - 1);
  std::vector<Box3> stirred;
  if (rules.prepare && !cells.empty()) {
    // Only rules that can be prepared again may be asked what the first step will stir.
    const Index end = stint_.opens_steps && rules.settle_before ? 1 : pyramids_.back().leg.end();
    stirred = rules.prepare(cells, pyramids_[pyramid].leg.first, end);
  }
  std::ranges::copy(owner_.networks_.cells_with_nodes(cells), std::back_inserter(stirred));
  for (; pyramid < pyramids_.size(); ++pyramid) {
    Pyramid& later = pyramids_[pyramid];
    later.prepared = cells;
    later.stirred = stirred;
    owner_.sweeps_.open(later.leg, grain());
    owner_.rest_map_.stir(later.leg, stirred);
  }
}

// A save's footprint must end before any cell changes, by an observation or else by the swap.
void LegRunner::take_leg(std::size_t number) {
  const std::span prospects = stint_.prospects.subspan(number);
  const Move own = owner_.itinerary_.own;
  const Zones zones(stint_.grid, leg().steps, &owner_.reach_map_);
  Exchange exchange(zones, steps_ahead(), owner_.itinerary_, owner_.networks_);
  std::optional<Planners::Post> post;
  if (steps_ahead() == 0) {
    const FirstActiveSteps moving = moving_cells();
    check_reach(moving);
    report_work(moving);
    post = write_post(prospects);
    owner_.boundary_copy_.clear();
    timeline::note("weighed");
  }

  const auto [rim, core] = zones.rim_and_core(own.box, own.next);
  pyramids_.front().base = own.box;
  const Frustum done = std::exchange(pyramids_.front().shape, zones.pyramid(own.box));
  start_threads();
  add(0, Part::kRim, rim, done);
  if (has_peers() && !works_alone_) add(0, Part::kCore, core, done);
  finish_before(leg().first);
  if (!post) post = write_post(prospects);
  note_leg();
  if (stint_.census != nullptr && number + 1 == stint_.legs.size())
    stint_.census->give(stint_.step, account(own.next));
  send(zones, exchange, *post);
  if (!has_peers() || works_alone_) add(0, Part::kCore, core, done);

  hold_next_box(zones);
  start_running_ahead(own.next);
  receive(exchange, owner_.worker_.end_swap(stint_.step));
  running_ahead_.reset();
  add(0, Part::kGaps, zones.gaps(exchange.boxes(), own.next));
  end_leg();
}

void LegRunner::note_leg() const {
  if (!timeline::is_open()) return;
  const auto& [rank, box, next] = owner_.itinerary_.own;
  const auto& [speed, lead, lasting] = report_.pace;
  timeline::note("leg {} {} {} {} {} {} {} {} {:.3g} {:.2f} {:.3g} {:.3g}", leg().first,
                 leg().steps, stint_.grid.reach, box.begin[1], box.end[1], box.begin[2], box.end[2],
                 next.size() - overlap(box, next).size(), speed, lead, lasting,
                 work_of(loads_of(stint_.grid, report_)) * (report_.unit > 0 ? report_.unit : 1));
  timeline::note_cores();
}

FirstActiveSteps LegRunner::moving_cells() {
  if (!stint_.rules.rests) return FirstActiveSteps(stint_.grid);
  if (stint_.opens_steps) owner_.rest_map_.stir({0, 1}, pyramids_.front().stirred);
  return owner_.rest_map_.at(leg().first)
      .spread(owner_.setting_.grid_of_rest(), owner_.box(),
              std::clamp<Index>(leg().steps, 1, grain().steps));
}

// All cells are of one step here, but for those under the pyramids of running ahead.
void LegRunner::check_reach(const FirstActiveSteps& moving) {
  const std::vector<Box3> flat = difference({&owner_.box(), 1}, {&pyramids_.front().base, 1});
  if (leg().steps == 0 || stint_.rules.has_checked_views || flat.empty()) return;
  refuse_overreach(
      owner_.worker_, stint_.grid, owner_.reach_map_,
      find_overreach(stint_.grid, owner_.reach_map_, owner_.storage_,
                     std::ranges::max(flat, {}, &Box3::size), moving, stint_.rules, leg().first));
}

// Where cells rest follows from when they were looked at, which a replay does not repeat. A box
// that is about to jump would tell of ground that the team leaves.
void LegRunner::report_work(const FirstActiveSteps& moving) {
  if (!has_peers() || owner_.will_jump()) return;
  const core::RawRules& rules = stint_.rules;
  core::RawSlice cells = owner_.storage_.slice(owner_.box());
  cells.step = leg().first;
  owner_.scales_.weigh(cells, moving, rules);
  report_ = {cells.box};
  if (rules.cost) return;  // then each leg has news of it
  const auto look = [&] { return owner_.scales_.report().activity; };
  report_.activity = rules.rests ? observe(owner_.worker_, stint_.step, look) : look();
}

void LegRunner::report_pace() {
  if (!stint_.rules.cost || report_.box.empty()) {
    report_.pace = observe(owner_.worker_, stint_.step, [&] { return owner_.meter_.pace(); });
    return;
  }
  struct Timed {
    Activity activity;
    Pace pace;
    float unit = 0;
  };
  const auto [activity, pace, unit] = observe(owner_.worker_, stint_.step, [&] {
    const LoadReport report = owner_.scales_.report();
    return Timed{report.activity, owner_.meter_.pace(), report.unit};
  });
  report_ = {report_.box, activity, pace, unit};
}

Planners::Post LegRunner::write_post(std::span<const Prospect> prospects) {
  if (!has_peers()) return {};
  report_pace();
  return owner_.planners_ ? owner_.planners_->write(report_, prospects) : Planners::Post{};
}

void LegRunner::send(const Zones& zones, Exchange& exchange, const Planners::Post& post) {
  std::vector<Box3> going;
  std::vector<Box3> unstepped;
  const std::vector<Box3> lowest_stair = zones.lowest_stair(owner_.box());
  for (const Manifest& manifest : exchange.outgoing()) {
    going.push_back(manifest.recorded);
    for (const Box3& flight : manifest.staircase) {
      going.push_back(flight);
      for (const Box3& side : lowest_stair) unstepped.push_back(overlap(flight, side));
    }
  }
  wait_for(owner_.sweeps_.sweeps_before(leg().end(), going));
  // Or what is sent of the other buffer would depend on the past, and differ in a replay.
  for (const Box3& cells : unstepped) owner_.storage_.mirror(cells, steps_ahead());
  const auto packed = owner_.packer_.pack(owner_.storage_, steps_ahead() + leg().steps,
                                          exchange.outgoing(), threads_);
  timeline::note("packed");
  exchange.send(owner_.worker_, stint_.step, packed, post);
  timeline::note("sent");
  time_.book(effort_.packing);
}

// The ground between two boxes that are far apart is not held, so the first must be done with.
void LegRunner::hold_next_box(const Zones& zones) {
  const Move& own = owner_.itinerary_.own;
  const bool is_near = stint_.grid.around(own.box, owner_.stride_).covers(own.next);
  if (works_alone_ || !is_near) wait_for(owner_.sweeps_.sweeps_before(leg().end()));
  // Beyond a gentle side the kernel may still look as far as ever.
  const Index looks = maps_reach(stint_.grid, stint_.rules) ? 1 : 0;
  const Box3 needed =
      stint_.grid.origin_of(hull(zones.origin_of(own.next), is_near ? own.box : Box3{}), looks);
  if (!owner_.storage_.cells().covers(needed)) {
    threads_.pause();
    owner_.hold(needed);
    for (const Pyramid& pyramid : pyramids_) owner_.rest_map_.stir(pyramid.leg, pyramid.stirred);
    start_threads();
  }
  time_.book(moving_);
  timeline::note("held");
}

void LegRunner::receive(const Exchange& exchange, std::vector<core::Packet> packets) {
  time_.book(effort_.waiting);
  owner_.load_constants();  // only now, as it can read no array between the halves of a boundary
  time_.book(moving_);
  timeline::note("loaded");
  unpack(owner_.storage_, steps_ahead() + leg().steps, exchange.incoming(),
         exchange.open(std::move(packets), owner_.planners_), threads_);
  if (stint_.rules.rests)
    owner_.rest_map_.receive(stint_.rules, leg(), steps_ahead(), exchange.incoming());
  time_.book(effort_.packing);
  timeline::note("unpacked");
}

void LegRunner::end_leg() {
  const Index steps = leg().steps;
  const Move own = owner_.itinerary_.own;
  pyramids_.pop_front();
  owner_.itinerary_ =
      owner_.planners_ ? owner_.planners_->itinerary() : Itinerary{{own.rank, own.next, own.next}};
  POLDER_ASSERT(owner_.box() == own.next);

  lap_.emplace();
  lap_->legs_in_stride = static_cast<double>(owner_.stride_) /
                         static_cast<double>(std::max<Index>(steps * stint_.grid.reach, 1));
  lap_->cells_in_leg = own.next.size() * steps;
  lap_->cells_ahead = owner_.tally_.passed - owner_.sweeps_.volume_added();
  for (const Pyramid& pyramid : pyramids_)
    lap_->cells_ahead += pyramid.base.size() * pyramid.leg.steps;
}

// A lap leaves out a move, or a team that has just moved would look slow and move again.
void LegRunner::finish_before(Index step) {
  wait_for(owner_.sweeps_.sweeps_before(step));
  owner_.sweeps_.drop_before(step);
  if (!lap_) return;
  const Index useful = owner_.tally_.useful.exchange(0);
  const Index repeated = owner_.tally_.repeated.exchange(0);
  const Index passed = owner_.tally_.passed;
  lap_->stepped_cells = useful;
  const std::chrono::nanoseconds timed(owner_.tally_.useful_nanoseconds.exchange(0));
  if (stint_.rules.cost) lap_->timed_work = timed;
  lap_->all_cells = passed - std::exchange(passed_before_lap_, passed) - repeated;
  lap_->busy = busy_time(effort_) - busy_time(before_lap_);
  lap_->idle = effort_.waiting - before_lap_.waiting;
  timeline::note("lap {} {} {} {} {}", useful, repeated, lap_->all_cells, lap_->cells_ahead,
                 timed.count());
  owner_.meter_.count(*std::exchange(lap_, std::nullopt));
  effort_.useful_cells += useful;
  effort_.repeated_cells += repeated;
  effort_.planning += std::exchange(moving_, {});
  before_lap_ = effort_;
}

void LegRunner::add(std::size_t pyramid, Part part, Zone zone, const Frustum& done) {
  constexpr Task::Priority kParts = 3;
  const Leg& leg = pyramids_[pyramid].leg;
  if (!done.first.empty()) zone.without.insert(zone.without.begin(), done);
  owner_.sweeps_.add(leg, zone, leg.first * kParts + static_cast<Task::Priority>(part));
}

void LegRunner::start_threads() {
  if (!works_alone_) threads_.resume();
}

void LegRunner::wait_for(std::span<Task* const> sweeps) {
  if (sweeps.empty()) return;
  time_.book(effort_.planning);
  timeline::note("planned");
  works_alone_ ? threads_.work_alone() : threads_.wait_for(sweeps);
  time_.book(effort_.stepping);
  timeline::note("stepped");
}

void LegRunner::start_running_ahead(const Box3& next) {
  if (works_alone_ || !has_peers() || pyramids_.size() == 1) return;
  running_ahead_.emplace(threads_, [this, next] { return grow_a_pyramid(next); });
}

bool LegRunner::grow_a_pyramid(const Box3& next) {
  const std::optional<Growth> growth =
      next_growth(stint_.grid, owner_.reach_map_, pyramids_, next, stint_.creep);
  if (!growth) return false;
  const auto& [at, base, shape] = *growth;
  pyramids_[at].base = base;
  add(at, Part::kCore, {{shape, {base}}, {}, base}, std::exchange(pyramids_[at].shape, shape));
  return true;
}

}  // namespace polder::stencil
