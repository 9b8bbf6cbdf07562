#pragma once

#include "check/violation.hpp"
#include "world/world.hpp"

namespace polder::sim {

// Once faults stop, some worker keeps getting further than it has been, until every agent exits.
class ProgressCheck : public Observer {
 public:
  explicit ProgressCheck(World& world) : world_(world) {}

  void allow_more_time() { deadline_ = world_.clock.now() + kLongestStandstill; }

  void note_stall_of_storage() { has_stalled_ = true; }

  void require_progress() {
    if (world_.clock.now() <= std::max(deadline_, excused_until_)) return;
    throw Violation(fmt::format("no progress, with {} agents left", world_.living().size()));
  }

  void on_run() override {
    furthest_.clear();
    used_dead_disks_.clear();
    has_stalled_ = false;
    excused_until_ = {};
    allow_more_time();
  }

  // No machine can tell it from a sound one until its first use, so the fault counts from then.
  void on_use_of_a_dead_disk(const Host& host) override {
    if (used_dead_disks_.insert(host.number).second)
      deadline_ = std::max(deadline_, world_.clock.now() + std::chrono::seconds(31));
  }

  // A stall may put the run's halt off until just before the limit. A machine that misses the halt
  // then ends by itself, a cut-off later.
  void on_effect(Agent&, Effect& effect) override {
    const auto* note = std::get_if<effect::Note>(&effect);
    if (note && note->kind == "halt" && std::exchange(has_stalled_, false))
      excused_until_ = world_.clock.now() + world_.settings.cut_off + 2s;
  }

  void on_input(Agent&, Input& input) override {
    const auto* said = std::get_if<input::WorkerSaid>(&input);
    const auto* send = said ? std::get_if<from_worker::Send>(&said->message) : nullptr;
    if (!send || send->position.ordinal() <= furthest_[said->rank]) return;
    furthest_[said->rank] = send->position.ordinal();
    allow_more_time();
  }

 private:
  // Enough for a wait at start-up, a cut-off, and a second one on the far side of a cut.
  static constexpr Duration kLongestStandstill = 45s;

  World& world_;
  std::map<Rank, std::uint64_t> furthest_;
  std::set<std::size_t> used_dead_disks_;
  Time deadline_;
  bool has_stalled_ = false;  // in this run, and before its halt
  Time excused_until_;
};

}  // namespace polder::sim
