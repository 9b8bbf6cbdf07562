// The loops of a stencil, which all workers run, and what it gives to saves.
#include <fmt/core.h>

#include <utility>

#include "model/errors.hpp"
#include "model/operations.hpp"
#include "model/timeline.hpp"
#include "os/process/cores.hpp"
#include "polder/field_holder.hpp"
#include "stencil/cell_owner.hpp"
#include "stencil/inheritance.hpp"
#include "stencil/migration/schedule_of_0_3.hpp"
#include "stencil/outlook.hpp"
#include "stencil/periodic.hpp"
#include "stencil/view_snapshot.hpp"

namespace polder::stencil {
namespace {

constexpr Index kMostExtent = Index{1} << 20;  // so that no count of cells overflows
constexpr Index kMostReach = 1024;
constexpr std::size_t kMostListedReviews = 64;

// The bits of a state that 0.3.0 declared as a bool, and so left without the second.
constexpr std::byte kHasAdvanced{1};
constexpr std::byte kIsAfter03{2};
constexpr std::byte kWasEnded{4};  // by the last review
constexpr std::byte kIsAfter04{8};

// The copy of keep().
class Spare : public core::Keepsake {
 public:
  std::vector<Bytes> save() override { return {bytes_in(bytes)}; }
  void load(Bytes saved) override { bytes = chars_in(saved); }

  std::string bytes;
};

Teams teams_of(core::Worker& worker, std::vector<int> seat_starts, bool threads) {
  return {worker.group_size(0), static_cast<int>(worker.shape().back()), std::move(seat_starts),
          threads};
}

// As polder::Loop, which needs a source_location. The body returns whether to go on.
template <class Body>
void run_loop(core::Worker& worker, int level, Index count, core::Site site, Body body) {
  for (core::Iteration at = worker.open_loop(level, count, site); at.step != core::StepId{};) {
    bool goes_on = false;
    try {
      goes_on = body(at);
    } catch (...) {
      worker.abandon(at.step);
      throw;
    }
    at = worker.end_superstep(at.step, goes_on ? core::Ending::kNext : core::Ending::kJump);
  }
}

class Stencil : public core::Stencil,
                public core::Keepsake,
                public core::FieldHolder,
                public std::enable_shared_from_this<Stencil> {
 public:
  Stencil(core::Worker& worker, std::string_view name, const Plan& plan,
          std::shared_ptr<Spare> spare)
      : worker_(worker),
        name_(name),
        grid_(plan.grid),
        teams_(teams_of(worker, worker.seat_starts(), plan.options.threads)),
        holders_(teams_.pattern()),
        options_(plan.options),
        spare_(std::move(spare)),
        history_(worker.declare_state("stencil has advanced", core::element_of<bool>(),
                                      core::bytes_of(kIsAfter03 | kIsAfter04))) {}

  std::size_t add_field(core::FieldSpec spec) override {
    if (is_in_use_) worker_.fail("a stencil's fields must be declared before it is first used");
    const auto namesakes = std::ranges::count(fields_, spec.name, &core::FieldSpec::name);
    if (!spec.name.empty() && namesakes > 0) {
      worker_.fail(fmt::format("stencil '{}' already has a field '{}'", name_, spec.name));
    }
    // A state of that name makes all workers, and a save, agree on the fields.
    if (spec.name.empty() || spec.kind != core::FieldKind::kConstant) {
      worker_.declare_state(spec.name.empty() ? name_of_field(namesakes, spec.kind)
                                              : name_of_field(name_, spec.name, spec.kind),
                            {core::Type::kPlain, spec.outside.size()}, spec.outside);
    }
    if (spec.load) {
      worker_.declare_constant();
      spec.load = [this, load = std::move(spec.load)](const core::RawSlice& slice) {
        worker_.load_constant(*this, [&] { load(slice); });
      };
    }
    fields_.push_back(std::move(spec));
    nowhere_.push_back(nullptr);
    return fields_.size() - 1;
  }

  std::size_t add_network(core::NetworkSpec spec) override {
    if (is_in_use_) worker_.fail("a stencil's networks must be declared before it is first used");
    refusing([&] { complete(spec, grid_); });
    worker_.declare_state(name_of_network(name_, spec), {core::Type::kPlain, spec.element_bytes},
                          std::vector<std::byte>(spec.element_bytes));
    networks_.push_back(std::move(spec));
    return networks_.size() - 1;
  }

  core::ArrayId declare_as_array(std::size_t field, core::Element element) override {
    const std::string& name = fields_.at(field).name;
    return arrays_[field] = worker_.declare_field(
               {shared_from_this(), field, name.empty() ? fmt::format("{}_{}", name_, field) : name,
                element, 3 - grid_.first_axis, grid_.bounds, options_.access});
  }

  Box3 held_box() override {
    take_inheritance();
    return owner_ ? owner_->box() : Box3{};
  }

  core::RawView held_cells(std::size_t field) override {
    take_inheritance();
    if (!owner()) return {};
    owner()->forget_rest();
    return view_of(owner()->own(), field);
  }

  core::RawView view(core::StepId step, std::size_t field, bool changes) override {
    const core::RawSlice slice = own(step);
    if (changes) slice.to_change(field);
    return view_of(slice, field);
  }

  bool is_inherited() const override { return is_inherited_; }

  void will_land_writes(std::size_t field) override {
    if (const auto snapshot = snapshot_.lock()) snapshot->note_landing(field);
  }

  void note_wait() override {
    if (const auto snapshot = snapshot_.lock()) snapshot->note_wait();
    if (stand_in_) stand_in_->replay_wait();
  }

  void inherit(std::size_t field, std::string_view saved_as) override {
    const std::optional<std::vector<core::SavedState>> states = worker_.saved_states();
    if (!states) return;
    is_inherited_ = true;
    const core::FieldSpec& heir = fields_.at(field);
    refusing([&] {
      if (!inheritance_) inheritance_.emplace(*states, name_, grid_);
      inheritance_->assign(field, heir, saved_as.empty() ? heir.name : saved_as);
    });
  }

  std::optional<Advanced> advance_of(const core::Predecessor& old) override {
    std::optional<Advanced> advanced;
    const auto plan_teams = [&](bool threads) { return first_teams(threads); };
    refusing([&] { advanced = stencil::advance_of(old, name_, grid_, plan_teams); });
    return advanced;
  }

  int threads() const override {
    const int rank = worker_.rank();
    const int workers = teams_.is_captain(rank) ? teams_.size(teams_.team_of(rank)) : 1;
    const auto cores = static_cast<int>(usable_cores());
    const bool is_alone = options_.threads && worker_.job_id() == 0 && worker_.group_size(0) == 1;
    return is_alone ? cores : std::min(workers, cores);
  }

  core::RawSlice own(core::StepId step) override {
    if (is_in_review_) return cells_of_review();
    require_one_step("own()");
    take_inheritance();
    const bool counts = worker_.view_keepsake(step);
    const bool is_first = std::exchange(owned_in_, step) != step;
    if (!counts) {
      if (is_first) recall();
      return stand_in_ ? stand_in_->slice() : cells();
    }
    core::RawSlice slice = cells();
    if (is_first) {
      const auto snapshot = std::make_shared<ViewSnapshot>(grid_, fields_, slice,
                                                           owner_ ? owner_->pack_networks() : "");
      snapshot_ = snapshot;
      worker_.recall([snapshot] { return snapshot->describe(); });
    }
    slice.before_change = &before_change_;
    return slice;
  }

  void own_in_parts(core::StepId step,
                    const std::function<void(const core::RawSlice&)>& visit) override {
    constexpr Index kCellsInPart = 1 << 20;  // or threads would wait for the same fresh huge page
    const core::RawSlice whole = own(step);
    const std::vector<Box3> parts = bands_of(whole.box, kCellsInPart);
    const auto visit_part = [&](std::size_t number) {
      core::RawSlice part = whole;
      part.box = part.owned = parts[number];
      visit(part);
    };
    if (owner_) return owner_->threads().for_each(parts.size(), visit_part);
    for (std::size_t number = 0; number < parts.size(); ++number) visit_part(number);
  }

  Index advance(Index steps, const core::RawRules& rules, core::Site site) override {
    timeline::note("outside {} {}", steps, rules.reach);
    check(steps, rules);
    take_inheritance();
    const std::byte history = worker_.get_state({}, history_).front();
    const bool is_after_0_3 = (history & kIsAfter03) != std::byte{};
    const AdvanceCall call = call_for(steps, rules, history);
    const std::string name = site_of_advance(call, is_after_0_3, site.file);
    site.file = name;
    const Schedule& planned = schedule(!is_after_0_3);
    const Course course = planned.course(call);
    const bool is_open = options_.access == Access::kOpen;
    worker_.set_advancing(this);
    may_be_ahead_ = may_run_on(rules) || rules.review;
    const std::byte advanced = (history & ~kWasEnded) | kHasAdvanced;
    const Grid grid = grid_.with_reach(call.reach);
    const Index reach_of_cuts = maps_reach(grid_, rules) ? grid_.reach : call.reach;
    creep_in_step_ = planned.creep_in_step(call.reach, reach_of_cuts);
    const auto wider_rules =
        grid.is_periodic() ? std::optional(for_images(grid, rules)) : std::nullopt;
    run_loop(worker_, 0, course.supersteps, site, [&](core::Iteration at) {
      timeline::note("boundary {}", at.number);
      if (is_open && at.number == 0) worker_.fence_fields(at.step);
      const bool is_review = course.is_review(at.number);
      if (!is_review) count_in_pod(site);
      worker_.view_keepsake(at.step);
      worker_.set_state(at.step, history_, core::bytes_of(advanced), false);
      if (owner() && at.number == 0) owner()->begin_advance(rules);
      const std::vector<Leg> legs = course.legs_of(at.number);
      worker_.run_once([&] {
        if (owner() && at.number == 0) owner()->reach_map().forget();
        const Outlook outlook =
            outlook_from(planned, course, at.number, reach_of_cuts, rules, calendar_);
        const CellOwner::Stint stint{at.step,
                                     wider_rules ? *wider_rules : rules,
                                     grid,
                                     legs,
                                     outlook.prospects,
                                     outlook.later_legs,
                                     outlook.ends_with_census ? census() : nullptr,
                                     !is_review && legs.back().end() == 0 && call.steps > 0,
                                     planned.creep(reach_of_cuts)};
        if (!is_review) return take(at, stint);
        if (!review(at, stint))
          worker_.set_state(at.step, history_, core::bytes_of(advanced | kWasEnded), false);
      });
      const bool goes_on = !is_review || worker_.get_state(at.step, history_).front() == advanced;
      if (!goes_on) steps = legs.back().end();
      if (is_open && (!goes_on || at.number + 1 == course.supersteps))
        worker_.fence_fields(at.step);
      return goes_on;
    });
    timeline::note("boundary");
    may_be_ahead_ = false;
    worker_.set_advancing(nullptr);
    // On another number of machines it might have had a superstep.
    if (course.supersteps == 0 && is_after_0_3) worker_.pass_empty_advance();
    return steps;
  }

  void keep(core::StepId step) override {
    take_inheritance();
    if (!worker_.view_keepsake(step)) return;
    if (owner()) owner()->lay_out();
    spare_->bytes.clear();
    for (const Bytes part : save()) spare_->bytes += chars_in(part);
    timeline::note("kept");
  }

  void revert(core::StepId step) override {
    require_one_step("revert()");
    take_inheritance();
    owned_in_ = {};
    if (!worker_.view_keepsake(step)) return;
    if (owner() && spare_->bytes.empty()) worker_.fail("revert() must follow a keep()");
    if (const auto snapshot = snapshot_.lock()) snapshot->copy_all();
    snapshot_.reset();  // it points into cells that `load` may free
    for (const auto& [field, array] : arrays_) worker_.will_move(array);
    load(bytes_in(spare_->bytes));
  }

  std::vector<Bytes> save() override {
    timeline::note("before_saving");
    take_inheritance();
    SavedHeader header{holders_,
                       regrouping_,
                       owner_ ? owner_->plans() : std::nullopt,
                       has_schedule_of_0_3_,
                       {},
                       lacks_planners_,
                       calendar_};
    if (header.plans) header.networks = owner_->pack_networks();
    if (header.plans) header.far_tiles = owner_->reach_map().known();
    auto parts = header.plans ? owner_->pack_cells(packer_) : std::vector<Bytes>{};
    saved_header_ = encode_header(header);
    parts.insert(parts.begin(), bytes_in(saved_header_));
    timeline::note("saved");
    return parts;
  }

  void load(Bytes saved) override {
    stand_in_.reset();
    if (saved.empty()) return;
    SavedHeader header = take_header(saved, reader());
    regrouping_ = header.regrouping;
    lacks_planners_ = header.lacks_planners;
    calendar_ = header.calendar;
    const bool is_other_schedule = has_schedule_of_0_3_ != header.has_schedule_of_0_3;
    has_schedule_of_0_3_ = header.has_schedule_of_0_3;
    if (is_other_schedule || header.holders != holders_) {
      holders_ = header.holders;
      owner_.reset();
      former_teams_.reset();
      if (holders_ != teams_.pattern()) former_teams_ = teams_.in_pattern(holders_);
    }
    if (header.plans) owner()->load(std::move(*header.plans), saved, bytes_in(header.networks));
    if (!owner_) return;
    owner_->reach_map().forget();
    if (header.far_tiles && !is_regrouping()) owner_->reach_map().learn(*header.far_tiles);
  }

  std::uint64_t digest_of_sample(std::uint64_t seed) const override {
    return owner_ ? owner_->digest_of_sample(seed) : 0;
  }

 private:
  void check(Index steps, const core::RawRules& rules) const {
    if (steps < 0 || !rules.kernel ||
        static_cast<bool>(rules.watches) != static_cast<bool>(rules.watch)) {
      worker_.fail(
          "advance() needs no fewer than 0 steps, a kernel, and `watch` and `watches` together or "
          "neither");
    }
    if (std::ranges::count(fields_, core::FieldKind::kStepped, &core::FieldSpec::kind) == 0) {
      worker_.fail("advance() needs a field to step");
    }
    if (rules.settle && rules.settle_before) {
      worker_.fail("advance() takes either `settle` or `settle_before`, but not both");
    }
    if (rules.reach < 0 || rules.reach > std::max(grid_.reach, kMostReachOfRules)) {
      worker_.fail(
          fmt::format("the reach of an advance's rules must be from 0 to {}. Declare a "
                      "greater one with the stencil",
                      kMostReachOfRules));
    }
    if (rules.rest_reach < 0 || rules.rest_reach > std::max(grid_.reach, rules.reach)) {
      worker_.fail("the `rest_reach` of an advance must be from 0 to its reach");
    }
    if (rules.period < 0 || (rules.period > 0) != static_cast<bool>(rules.review) ||
        (rules.survey && !rules.review)) {
      worker_.fail(
          "advance() needs a positive `period` and a `review` together, also for a `survey`");
    }
    const std::vector<Index>& ends = rules.reviews_at;
    if (!ends.empty() && (!rules.review || ends.size() > kMostListedReviews || ends.front() < 1 ||
                          std::ranges::adjacent_find(ends, std::greater_equal()) != ends.end())) {
      worker_.fail(
          fmt::format("`reviews_at` needs a `review`, and at most {} steps that ascend from 1",
                      kMostListedReviews));
    }
  }

  AdvanceCall call_for(Index steps, const core::RawRules& rules, std::byte history) const {
    const bool is_of_0_4 = (history & kIsAfter04) == std::byte{};
    const bool has_cost = (rules.cost || rules.reads_far) && !is_of_0_4;
    Opening opening = has_cost ? Opening::kByWork : Opening::kNone;
    if ((history & kHasAdvanced) == std::byte{})
      opening = rules.rests || has_cost ? Opening::kByWorkAndSpeed : Opening::kBySpeed;
    return {steps,        opening,          std::max(rules.reach, grid_.reach),
            rules.period, rules.reviews_at, is_of_0_4};
  }

  // Cells that have run ahead are of many steps.
  void require_one_step(std::string_view call) const {
    if (may_be_ahead_)
      worker_.fail(fmt::format("{} must wait until the advance() has ended", call));
  }

  void refusing(const std::function<void()>& work) try { work(); } catch (const UsageError& error) {
    worker_.fail(error.what());
  }

  core::RawView view_of(const core::RawSlice& slice, std::size_t field) const {
    if (slice.box.empty()) return {};
    const Index size = std::ssize(fields_[field].outside);
    const core::Addressing& at = slice.addressing;
    return {slice.now[field] + at.offset(slice.box.begin) * size, slice.box, slice.box,
            at.plane_stride * size, at.row_stride * size};
  }

  // It waits for the first use or save, by when all fields are declared.
  void take_inheritance() {
    if (!inheritance_) return;
    const Inheritance inheritance = *std::exchange(inheritance_, std::nullopt);
    refusing([&] {
      load(bytes_in(inheritance.cells(fields_, reader())));
      spare_->bytes = inheritance.kept_copy(fields_, reader());
    });
  }

  // They set the legs for good. A resume tells by the count of rounds which lines it has printed.
  Teams first_teams(bool threads) const {
    return teams_of(worker_, worker_.first_seat_starts(), threads);
  }

  const Schedule& schedule(bool is_of_0_3) const {
    return is_of_0_3 ? schedule_of_0_3_ : schedule_;
  }
  Reader reader() const { return {grid_, teams_, worker_.rank(), schedule_of_0_3_.stride}; }

  const Teams& holders() const { return former_teams_ ? *former_teams_ : teams_; }

  core::RawSlice cells() {
    if (!owner()) return {.now = nowhere_, .next = nowhere_};
    const core::RawSlice slice = owner()->own();
    worker_.run_once([&] { owner()->load_constants(); });
    return slice;
  }

  core::RawSlice cells_of_review() {
    core::RawSlice slice = cells();
    if (owner_) owner_->show_boundary(true);
    slice.before_change = &refuse_change_;
    return slice;
  }

  void recall() {
    is_in_use_ = true;
    const std::optional<std::string> description = worker_.recall({});
    stand_in_.reset();
    if (description) stand_in_.emplace(grid_, fields_, networks_, bytes_in(*description));
  }

  // Null on a worker that only lends its core.
  CellOwner* owner() { return owner_if(holders().is_captain(worker_.rank())); }

  CellOwner* owner_if(bool is_needed) {
    is_in_use_ = true;
    if (!owner_ && is_needed) {
      owner_ =
          std::make_unique<CellOwner>(worker_, grid_, holders(), threads(),
                                      schedule(has_schedule_of_0_3_).stride, fields_, networks_);
    }
    return owner_.get();
  }

  bool is_regrouping() const {
    return former_teams_ || regrouping_.legs > 0 || regrouping_.is_inherited;
  }

  // Null while there is nothing to share out, or the cuts are bound for equal areas.
  CensusTaker* census() {
    return holders().count() > 1 && !is_regrouping() && !lacks_planners_ ? &census_ : nullptr;
  }

  // All of a superstep.
  void take(core::Iteration at, const CellOwner::Stint& stint) {
    if (regrouping_.is_inherited) {
      // The plans are for another schedule. These legs are as many on any number of machines.
      constexpr std::size_t kLegs = 11;
      const std::vector<Leg> no_steps(kLegs, {stint.legs.front().first});
      const std::vector<Prospect> prospects(kLegs + Planners::kMostLegsAhead);
      take_legs({stint.step, stint.rules, stint.grid, no_steps, prospects});
    }
    take_legs(stint);
    if (owner_ && stint.rules.settle) stint.rules.settle(at);
    if (owner_ && stint.rules.settle_before) stint.rules.settle_before(at, stint.legs.back().end());
    timeline::note("settled");
    if (!holders().is_captain(worker_.rank())) owner_.reset();
  }

  void take_legs(const CellOwner::Stint& stint) {
    if (stint.legs.empty()) return;
    if (std::exchange(lacks_planners_, false) && holders().count() > 1) {
      if (owner()) owner()->drop_planners();
      CellOwner::Stint first = stint.only(0);
      first.census = &census_;
      take_or_pass(first, Need::kAlways);
      regrouping_.legs = 0;
      return take_legs(stint.after(0));
    }
    if (is_regrouping()) return regroup(stint);
    if (stint.legs.back().end() == 0) return open(stint);
    if (!owner() || !owner()->will_jump()) return take_or_pass(stint);
    take_or_pass(stint.only(0));
    take_legs(stint.after(0));
  }

  void open(const CellOwner::Stint& stint) {
    for (std::size_t number = 0; number < stint.legs.size(); ++number) {
      CellOwner::Stint leg = stint.only(number);
      if (has_census(stint.legs, number)) leg.census = census();
      take_or_pass(leg);
    }
    calendar_ = {};
  }

  // Returns whether the advance goes on.
  bool review(core::Iteration at, const CellOwner::Stint& stint) {
    const Index end = stint.legs.front().first;
    if (stint.rules.survey) with_cells_shown([&] { stint.rules.survey(at, end); });
    timeline::note("surveyed");
    owner() ? owner()->wait_for_review(stint) : pass_last(stint);
    const auto accounts = stint.census ? census_.take(at.step) : std::vector<Account>();
    bool goes_on = false;
    with_cells_shown([&] { goes_on = stint.rules.review(at, end); });
    timeline::note("reviewed {}", goes_on);
    if (!goes_on && owner()) owner()->turn_back(stint.rules, end);
    if (goes_on && stint.census) follow(accounts, stint, Need::kIfItPays);
    return goes_on;
  }

  void with_cells_shown(const std::function<void()>& callback) {
    is_in_review_ = true;
    callback();
    is_in_review_ = false;
    if (owner_) owner_->show_boundary(false);
  }

  void take_or_pass(const CellOwner::Stint& stint, Need need = Need::kIfItPays) {
    if (owner()) {
      owner()->take(stint);
    } else {
      for (std::size_t leg = 1; leg < stint.legs.size(); ++leg) pass_alone(stint.step);
      pass_last(stint);
    }
    calendar_.count_steps(stint.legs.back().end() - stint.legs.front().first);
    if (stint.census) follow(census_.take(stint.step), stint, need);
  }

  void follow(std::span<const Account> accounts, const CellOwner::Stint& stint, Need need) {
    calendar_.count_census();
    if (!owner()) return;
    if (maps_reach(grid_, stint.rules)) owner()->learn_reach(accounts);
    const Census census(grid_, accounts, static_cast<bool>(stint.rules.cost));
    const std::optional<Recut> recut = recut_by(grid_, holders(), census, need, creep_in_step_);
    timeline::note("census {}", recut.has_value());
    if (!recut) return owner()->aim_groups(census);
    owner()->turn_back(stint.rules, stint.legs.back().end());
    owner()->follow(*recut, holders());
  }

  // Nobody knows where all the cuts have drifted to, so they first go where all can tell. The last
  // leg then takes the cells to today's teams.
  void regroup(CellOwner::Stint stint) {
    const std::vector<Prospect> prospects(Planners::kMostLegsAhead + 1,
                                          {.goes_to_equal_areas = true});
    stint.prospects = prospects;
    stint.later_legs = {};
    stint.census = nullptr;
    for (const std::span legs = stint.legs; const Leg& leg : legs) {
      stint.legs = {&leg, 1};
      const bool are_equal = regrouping_.legs++ > Planners::legs_ahead(holders());
      (are_equal && &leg == &legs.back()) ? hand_over(stint) : take_or_pass(stint);
    }
  }

  void hand_over(const CellOwner::Stint& stint) {
    if (owner() || owner_if(teams_.is_captain(worker_.rank()))) {
      owner_->hand_over(stint, holders(), teams_);
    } else {
      pass_alone(stint.step);
    }
    former_teams_.reset();
    holders_ = teams_.pattern();
    regrouping_ = {};
    calendar_ = {};
  }

  void pass_last(const CellOwner::Stint& stint) {
    if (stint.census) census_.give(stint.step, std::nullopt);
    pass_alone(stint.step);
  }

  void pass_alone(core::StepId step) {
    worker_.begin_swap(step, {}, {});
    worker_.end_swap(step);
  }

  // A superstep counts as one of the pod too, in its status and for `--save-every pod=N`.
  void count_in_pod(core::Site site) {
    const int pod_level = static_cast<int>(worker_.shape().size()) - 1;
    if (pod_level > 0)
      run_loop(worker_, pod_level, 1, site, [&](core::Iteration at) {
        pass_alone(at.step);
        return true;
      });
  }

  core::Worker& worker_;
  std::string name_;
  Grid grid_;
  Teams teams_;
  // Hold the cells for the first legs after a resume on another number of machines.
  std::optional<Teams> former_teams_;
  Teams::Pattern holders_;  // of those if there are any, or else of teams_
  Regrouping regrouping_;
  StencilOptions options_;
  Schedule schedule_ = plan_schedule(grid_, first_teams(options_.threads), options_);
  Schedule schedule_of_0_3_ =
      migration::schedule_of_0_3(grid_, first_teams(options_.threads), options_);
  bool has_schedule_of_0_3_ = false;  // as the history says, which cannot be read while loading
  std::shared_ptr<Spare> spare_;
  core::StateId history_;
  CensusTaker census_{worker_, history_};
  CensusCalendar calendar_;
  double creep_in_step_ = 0;     // in this advance
  bool lacks_planners_ = false;  // after a save of an earlier release, until a census
  std::vector<core::FieldSpec> fields_;
  std::vector<core::NetworkSpec> networks_;
  std::vector<std::byte*> nowhere_;  // by field
  std::optional<Inheritance> inheritance_;
  std::map<std::size_t, core::ArrayId> arrays_;  // by field
  bool is_inherited_ = false;
  bool is_in_use_ = false;
  bool may_be_ahead_ = false;  // in this advance
  bool is_in_review_ = false;
  std::unique_ptr<CellOwner> owner_;
  core::StepId owned_in_{};
  std::weak_ptr<ViewSnapshot> snapshot_;  // which the worker holds while that superstep may leave
  std::function<void(std::size_t)> before_change_ = [this](std::size_t field) {
    if (const auto snapshot = snapshot_.lock()) snapshot->copy(field);
    if (owner_) owner_->forget_rest();
    if (arrays_.contains(field)) worker_.will_change(arrays_.at(field));
  };
  std::function<void(std::size_t)> refuse_change_ = [this](std::size_t field) {
    if (fields_[field].kind == core::FieldKind::kStepped)
      worker_.fail("in a survey or a review, the cells of own() may only be read");
  };
  std::optional<ViewSnapshot> stand_in_;  // on the way back in
  Packer packer_;  // keeps its memory, or each save and keep() would fault that in again
  std::string saved_header_;
};

}  // namespace
}  // namespace polder::stencil

namespace polder::core {

std::shared_ptr<Stencil> Stencil::declare(Worker& worker, std::string_view name,
                                          std::size_t dimensions, const Box<3>& grid, Index reach,
                                          const StencilOptions& options) {
  const auto refuse = [&](std::string_view why) {
    worker.fail(fmt::format("cannot declare stencil '{}': {}", name, why));
  };
  if (dimensions != 2 && dimensions != 3) refuse("it needs two or three dimensions");
  if (grid.empty() || std::ranges::max(grid.end.at) > stencil::kMostExtent) {
    refuse(fmt::format("each extent must be from 1 to {}", stencil::kMostExtent));
  }
  if (reach < 1 || reach > stencil::kMostReach) {
    refuse(fmt::format("its reach must be from 1 to {}", stencil::kMostReach));
  }
  if (options.exchange_every.value_or(1) < 1 || !(options.cell_time.count() > 0)) {
    refuse("exchange_every and cell_time must be positive");
  }
  if (options.access == Access::kOpenInPod)
    refuse("its cuts move between pods, so it is either open or closed");
  const auto spare = std::make_shared<stencil::Spare>();
  stencil::Plan plan{{grid, 3 - dimensions, reach}, options};
  const std::vector<bool>& periodic = options.periodic;
  if (periodic.size() > 1 && periodic.size() != dimensions) {
    refuse("`periodic` needs one value for all dimensions, or one for each");
  }
  for (std::size_t axis = 0; axis < dimensions && !periodic.empty(); ++axis) {
    plan.grid.wraps.at(plan.grid.first_axis + axis) = periodic[axis % periodic.size()];
  }
  const auto declared = std::make_shared<stencil::Stencil>(worker, name, plan, spare);
  worker.declare_keepsake(stencil::name_of_cells(name, plan), declared);
  worker.declare_keepsake(stencil::name_of_kept_copy(name), spare);
  return declared;
}

}  // namespace polder::core
