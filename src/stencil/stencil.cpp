// The loops of a stencil, which all workers run, and what it gives to saves.
#include <fmt/core.h>

#include <utility>

#include "model/errors.hpp"
#include "model/operations.hpp"
#include "stencil/captain.hpp"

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

// As polder::Loop, which needs a source_location.
template <class Body>
void run_loop(core::Worker& worker, int level, Index count, core::Site site, Body body) {
  for (core::Iteration at = worker.open_loop(level, count, site); at.step != core::StepId{};
       at = worker.end_superstep(at.step, false)) {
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
  Stencil(core::Worker& worker, const Grid& grid, const StencilOptions& options,
          std::shared_ptr<Spare> spare)
      : worker_(worker),
        grid_(grid),
        teams_(worker.group_size(0), static_cast<int>(worker.shape().back()), worker.seat_starts(),
               options.threads),
        rhythm_(grid, teams_, options),
        spare_(std::move(spare)),
        has_advanced_(worker.declare_state("stencil has advanced", core::element_of<bool>(),
                                           core::bytes_of(false))) {}

  std::size_t add_field(core::FieldSpec spec) override {
    if (is_in_use_) worker_.fail("a stencil's fields must be declared before it is first used");
    // A state of that name makes all workers, and a save, agree on the fields.
    worker_.declare_state(
        fmt::format("stencil field {} of kind {}", fields_.size(), static_cast<int>(spec.kind)),
        {core::Type::kPlain, spec.outside.size()}, spec.outside);
    fields_.push_back(std::move(spec));
    nowhere_.push_back(nullptr);
    return fields_.size() - 1;
  }

  core::RawSlice own(core::StepId step) override {
    worker_.view_keepsake(step);
    return captain() ? captain()->own() : core::RawSlice{.now = nowhere_, .next = nowhere_};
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
    // Workers compare their loops' sites, and unequal steps could make equally many legs.
    const std::string call =
        fmt::format("advance({}) at {}", steps, site.file.substr(site.file.rfind('/') + 1));
    site.file = call;
    // Legs of no steps take the cuts to the cells that move, before any are stepped unevenly.
    const bool is_first = worker_.get_state({}, has_advanced_).front() == std::byte{};
    const Index opening = is_first && rules.rests ? Census::legs_to_act(teams_.count()) : 0;
    bool has_new_rules = true;
    run_loop(worker_, 0, opening + rhythm_.legs(steps), site, [&](core::Iteration at) {
      count_in_pod(site);
      worker_.view_keepsake(at.step);
      worker_.set_state(at.step, has_advanced_, core::bytes_of(true), false);
      if (captain() && std::exchange(has_new_rules, false)) captain()->forget_rest();
      take(at, at.number < opening ? Leg{} : rhythm_.leg(steps, at.number - opening), rules);
    });
  }

  void keep(core::StepId step) override {
    own(step);
    spare_->bytes.clear();
    for (const Bytes part : save()) spare_->bytes += chars_in(part);
  }

  void revert(core::StepId step) override {
    worker_.view_keepsake(step);
    if (captain() && spare_->bytes.empty()) worker_.fail("revert() must follow a keep()");
    load(bytes_in(spare_->bytes));
  }

  std::vector<Bytes> save() override {
    return captain_ ? captain_->save(packer_, saved_header_) : std::vector<Bytes>{};
  }

  void load(Bytes saved) override {
    if (!saved.empty()) captain()->load(saved);
  }

  std::uint64_t digest_of_sample(std::uint64_t seed) const override {
    return captain_ ? captain_->digest_of_sample(seed) : 0;
  }

 private:
  // Null on a worker that only lends its core.
  Captain* captain() {
    const int rank = worker_.rank();
    if (!std::exchange(is_in_use_, true) && teams_.captain(teams_.team_of(rank)) == rank) {
      captain_ = std::make_unique<Captain>(worker_, grid_, teams_, rhythm_, fields_);
    }
    return captain_.get();
  }

  void take(core::Iteration at, const Leg& leg, const core::RawRules& rules) {
    if (captain()) {
      captain()->take(at.step, leg, rules);
      if (rules.settle) rules.settle(at);
    } else {
      pass_alone(at);
    }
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
  Grid grid_;
  Teams teams_;
  Rhythm rhythm_;
  std::shared_ptr<Spare> spare_;
  core::StateId has_advanced_;
  std::vector<core::FieldSpec> fields_;
  std::vector<std::byte*> nowhere_;  // by field
  bool is_in_use_ = false;
  std::unique_ptr<Captain> captain_;
  Packer packer_;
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
  const auto spare = std::make_shared<stencil::Spare>();
  const auto declared = std::make_shared<stencil::Stencil>(
      worker, stencil::Grid{grid, 3 - dimensions, reach}, options, spare);
  // The name holds all that the plan follows from, so that workers and saves must agree on it.
  worker.declare_keepsake(
      fmt::format("stencil {} {} {} {} {} {}", name, describe(grid, dimensions), reach,
                  options.cell_time.count(), options.exchange_every.value_or(0), options.threads),
      declared);
  worker.declare_keepsake(fmt::format("kept copy of stencil {}", name), spare);
  return declared;
}

}  // namespace polder::core
