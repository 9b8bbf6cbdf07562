// The loops of a stencil, which all workers run, and what it gives to saves.
#include <fmt/core.h>

#include <utility>

#include "model/errors.hpp"
#include "model/operations.hpp"
#include "os/process/cores.hpp"
#include "stencil/captain.hpp"
#include "stencil/inheritance.hpp"
#include "stencil/likeness.hpp"

namespace polder::stencil {
namespace {

constexpr Index kMostExtent = Index{1} << 20;  // so that no count of cells overflows
constexpr Index kMostReach = 1024;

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

// As polder::Loop, which needs a source_location.
template <class Body>
void run_loop(core::Worker& worker, int level, Index count, core::Site site, Body body) {
  for (core::Iteration at = worker.open_loop(level, count, site); at.step != core::StepId{};
       at = worker.end_superstep(at.step, core::Ending::kNext)) {
    try {
      body(at);
    } catch (...) {
      worker.abandon(at.step);
      throw;
    }
  }
}

class Stencil : public core::Stencil, public core::Keepsake {
 public:
  Stencil(core::Worker& worker, std::string_view name, const Plan& plan,
          std::shared_ptr<Spare> spare)
      : worker_(worker),
        name_(name),
        grid_(plan.grid),
        has_threads_(plan.options.threads),
        teams_(teams_of(worker, worker.seat_starts(), plan.options.threads)),
        rhythm_(grid_, first_teams(plan.options.threads), plan.options),
        spare_(std::move(spare)),
        has_advanced_(worker.declare_state("stencil has advanced", core::element_of<bool>(),
                                           core::bytes_of(false))) {}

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
    fields_.push_back(std::move(spec));
    nowhere_.push_back(nullptr);
    return fields_.size() - 1;
  }

  void inherit(std::size_t field, std::string_view saved_as) override {
    const std::optional<std::vector<core::SavedState>> states = worker_.saved_states();
    if (!states) return;
    const core::FieldSpec& heir = fields_.at(field);
    refusing([&] {
      if (!inheritance_) inheritance_.emplace(*states, name_, grid_, worker_.rank());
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
    const bool is_on_its_own = worker_.job_id() == 0 && worker_.group_size(0) == 1;
    return is_on_its_own && has_threads_ ? cores : std::min(workers, cores);
  }

  core::RawSlice own(core::StepId step) override {
    take_inheritance();
    const bool counts = worker_.view_keepsake(step);
    const bool is_first = std::exchange(owned_in_, step) != step;
    if (!counts) {
      if (is_first) recall();
      return stand_in_ ? stand_in_->slice() : cells();
    }
    core::RawSlice slice = cells();
    if (is_first) {
      const auto likeness = std::make_shared<Likeness>(grid_, fields_, slice);
      likeness_ = likeness;
      worker_.recall([likeness] { return likeness->describe(); });
    }
    slice.before_change = &before_change_;
    return slice;
  }

  void advance(Index steps, const core::RawRules& rules, core::Site site) override {
    if (steps < 0 || !rules.kernel ||
        static_cast<bool>(rules.watches) != static_cast<bool>(rules.watch)) {
      worker_.fail(
          "advance() needs no fewer than 0 steps, a kernel, and `watch` and `watches` together or "
          "neither");
    }
    if (std::ranges::count(fields_, core::FieldKind::kStepped, &core::FieldSpec::kind) == 0) {
      worker_.fail("advance() needs a field to step");
    }
    take_inheritance();
    const std::string call = site_of_advance(steps, site.file);
    site.file = call;
    const bool is_first = worker_.get_state({}, has_advanced_).front() == std::byte{};
    const Opening opening = rules.rests ? Opening::kEmptyAndShortLegs : Opening::kShortLegs;
    const Rhythm::Course course(rhythm_, steps, is_first ? opening : Opening::kNone);
    bool has_new_rules = true;
    run_loop(worker_, 0, course.legs(), site, [&](core::Iteration at) {
      count_in_pod(site);
      worker_.view_keepsake(at.step);
      worker_.set_state(at.step, has_advanced_, core::bytes_of(true), false);
      if (captain() && std::exchange(has_new_rules, false)) captain()->forget_rest();
      const Leg leg = course[at.number];
      worker_.run_once([&] { former_teams_ ? regroup(at, leg, rules) : take(at, leg, rules); });
    });
  }

  void keep(core::StepId step) override {
    take_inheritance();
    if (!worker_.view_keepsake(step)) return;
    cells();
    spare_->bytes.clear();
    for (const Bytes part : save()) spare_->bytes += chars_in(part);
  }

  void revert(core::StepId step) override {
    take_inheritance();
    owned_in_ = {};
    if (!worker_.view_keepsake(step)) return;
    if (captain() && spare_->bytes.empty()) worker_.fail("revert() must follow a keep()");
    if (const auto likeness = likeness_.lock()) likeness->copy_all();
    load(bytes_in(spare_->bytes));
  }

  std::vector<Bytes> save() override {
    take_inheritance();
    auto parts = captain_ ? captain_->save(packer_, saved_header_) : std::vector<Bytes>{};
    saved_teams_ = with_size(SavedTeams{holders().captains(), are_even_});
    parts.insert(parts.begin(), bytes_in(saved_teams_));
    return parts;
  }

  void load(Bytes saved) override {
    stand_in_.reset();
    if (saved.empty()) return;
    auto [captains, are_even] = take_part<SavedTeams>(saved);
    are_even_ = are_even;
    if (captains != holders().captains()) {
      captain_.reset();
      former_teams_.reset();
      if (captains != teams_.captains()) former_teams_ = teams_.led_by(std::move(captains));
    }
    if (!saved.empty()) captain()->load(saved);
  }

  std::uint64_t digest_of_sample(std::uint64_t seed) const override {
    return captain_ ? captain_->digest_of_sample(seed) : 0;
  }

 private:
  void refusing(const std::function<void()>& work) try { work(); } catch (const UsageError& error) {
    worker_.fail(error.what());
  }

  // It waits for the first use or save, by when all fields are declared.
  void take_inheritance() {
    if (!inheritance_) return;
    const Inheritance inheritance = *std::exchange(inheritance_, std::nullopt);
    refusing([&] {
      load(bytes_in(inheritance.cells(fields_, teams_)));
      spare_->bytes = inheritance.kept_copy(fields_, teams_);
    });
  }

  // They set the legs for good. A resume tells by the count of rounds which lines it has printed.
  Teams first_teams(bool threads) const {
    return teams_of(worker_, worker_.first_seat_starts(), threads);
  }

  const Teams& holders() const { return former_teams_ ? *former_teams_ : teams_; }

  core::RawSlice cells() {
    if (!captain()) return {.now = nowhere_, .next = nowhere_};
    const core::RawSlice slice = captain()->own();
    worker_.run_once([&] { captain()->load_constants(); });
    return slice;
  }

  void recall() {
    is_in_use_ = true;
    const std::optional<std::string> description = worker_.recall({});
    stand_in_.reset();
    if (description) stand_in_.emplace(grid_, fields_, bytes_in(*description));
  }

  // Null on a worker that only lends its core.
  Captain* captain() { return captain_among(holders()); }

  Captain* captain_among(const Teams& teams) {
    const int rank = worker_.rank();
    is_in_use_ = true;
    if (!captain_ && teams.is_captain(rank)) {
      captain_ = std::make_unique<Captain>(worker_, grid_, teams, threads(), rhythm_, fields_);
    }
    return captain_.get();
  }

  void take(core::Iteration at, const Leg& leg, const core::RawRules& rules,
            const Cuts* goal = nullptr) {
    if (captain()) {
      captain()->take(at, leg, rules, goal);
      if (rules.settle) rules.settle(at);
    } else {
      pass_alone(at);
    }
  }

  // A new captain does not know where the cuts have drifted to, so they first go where it can tell.
  void regroup(core::Iteration at, const Leg& leg, const core::RawRules& rules) {
    const Cuts before(grid_, *former_teams_);
    are_even_ = !are_even_;
    if (are_even_) return take(at, leg, rules, &before);

    const Teams both = former_teams_->split_at(teams_);
    const Cuts after(grid_, teams_);
    const Cuts goal = after.among(both);
    if (captain_among(both)) captain_->join(both, before.among(both));
    take(at, leg, rules, &goal);
    teams_.is_captain(worker_.rank()) ? captain_->join(teams_, after) : captain_.reset();
    former_teams_.reset();
  }

  void pass_alone(core::Iteration at) {
    worker_.begin_swap(at.step, {}, {});
    worker_.end_swap(at.step);
  }

  // A leg counts as a superstep of the pod too, in its status and for `--save-every pod=N`.
  void count_in_pod(core::Site site) {
    const int pod_level = static_cast<int>(worker_.shape().size()) - 1;
    if (pod_level > 0)
      run_loop(worker_, pod_level, 1, site, [&](core::Iteration at) { pass_alone(at); });
  }

  core::Worker& worker_;
  std::string name_;
  Grid grid_;
  bool has_threads_;
  Teams teams_;
  // Hold the cells after a resume on another number of machines, for two more legs.
  std::optional<Teams> former_teams_;
  bool are_even_ = false;  // the first of those has given them equal areas
  Rhythm rhythm_;
  std::shared_ptr<Spare> spare_;
  core::StateId has_advanced_;
  std::vector<core::FieldSpec> fields_;
  std::vector<std::byte*> nowhere_;  // by field
  std::optional<Inheritance> inheritance_;
  bool is_in_use_ = false;
  std::unique_ptr<Captain> captain_;
  core::StepId owned_in_{};
  std::weak_ptr<Likeness> likeness_;  // which the worker holds while that superstep may leave
  std::function<void(std::size_t)> before_change_ = [this](std::size_t field) {
    if (const auto likeness = likeness_.lock()) likeness->copy(field);
  };
  std::optional<Likeness> stand_in_;  // on the way back in
  Packer packer_;
  std::string saved_header_;
  std::string saved_teams_;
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
  const auto spare = std::make_shared<stencil::Spare>();
  const stencil::Plan plan{{grid, 3 - dimensions, reach}, options};
  const auto declared = std::make_shared<stencil::Stencil>(worker, name, plan, spare);
  worker.declare_keepsake(stencil::name_of_cells(name, plan), declared);
  worker.declare_keepsake(stencil::name_of_kept_copy(name), spare);
  return declared;
}

}  // namespace polder::core
