// When saves come, in a job whose supersteps are all closed ones of the job, as a stencil's are.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "protocol/leaders/pod_summaries.hpp"
#include "protocol/messages/letter.hpp"
#include "protocol/timer.hpp"
#include "scale/ring_worker.hpp"
#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr std::size_t kMachines = 9;

class Saves : public testing::Test, public Observer {
 protected:
  void start(Duration crash_gap, Weather weather) {
    const Settings settings{
        .shape = {{3, 3}}, .machines = kMachines, .expected_crash_gap = crash_gap};
    world_.emplace(1, settings, weather,
                   [](Port& port) { run_ring_worker(port, Audience::kNeighbours); });
    world_->observers = {this};
    world_->begin_run();
    for (std::size_t host = 0; host <= kMachines; ++host) {
      world_->boot(world_->add_host(fmt::format("d{}", host)), host < kDomains, host == kMachines);
    }
    began_ = world_->clock.now();
  }

  void run_for(Duration span) {
    for (const Time end = world_->clock.now() + span; world_->clock.now() < end;)
      world_->clock.step();
  }

  // Since the start, and until now.
  double longest_gap_s(const std::string& kind, std::optional<Pod> pod) const {
    Time last = began_;
    Duration longest{};
    for (const auto& [time, note] : notes_) {
      if (note.kind != kind || note.pod != pod) continue;
      longest = std::max(longest, time - std::exchange(last, time));
    }
    return seconds(std::max(longest, world_->clock.now() - last));
  }

  std::int64_t last_superstep(const std::string& kind, Pod pod) const {
    std::int64_t superstep = 0;
    for (const auto& [time, note] : notes_) {
      if (note.kind == kind && note.pod == pod) superstep = note.numbers.at("job_superstep");
    }
    return superstep;
  }

  void on_effect(Agent& agent, Effect& effect) override {
    if (const auto* note = std::get_if<effect::Note>(&effect)) {
      notes_.emplace_back(world_->clock.now(), *note);
      if (note->kind == "view") leaders_[*note->pod] = &agent.host();
    } else if (const auto* transmit = std::get_if<effect::Transmit>(&effect)) {
      const Letter letter = unseal(transmit->frame);
      const auto* offer = std::get_if<Offer>(&letter.message);
      has_copied_a_log_ |= offer != nullptr && offer->item.level == kDetached;
    }
  }

  std::vector<std::pair<Time, effect::Note>> notes_;
  std::map<Pod, Host*> leaders_;
  bool has_copied_a_log_ = false;
  Time began_;
  std::optional<World> world_;
};

// A simulated save stalls for a quarter of a round.
double interval_s(Duration round) { return seconds(interval_between_saves(round / 4, 200s)); }

TEST_F(Saves, CopyNoLogWhileAllPodsKeepUp) {
  start(200s, {.round = 200ms});
  run_for(20s);
  EXPECT_LT(longest_gap_s("save", Pod{1}), interval_s(200ms) + 1);
  EXPECT_FALSE(has_copied_a_log_);
}

TEST_F(Saves, AreNotDueForTheTimeThatWorkersTakeToStart) {
  start(200s, {.worker_start = 10s, .round = 200ms});
  while (last_superstep("save", Pod{1}) == 0) run_for(1s);
  EXPECT_GT(last_superstep("save", Pod{1}), 5);
}

TEST_F(Saves, GoOnInAPodThatLeavesAnotherFarBehind) {
  start(200s, {.round = 200ms, .slow_pod = Pod{2}});
  run_for(60s);
  EXPECT_LT(longest_gap_s("save", Pod{1}), interval_s(200ms) + 2);

  const std::int64_t saved = last_superstep("save", Pod{1});
  EXPECT_GT(saved, 300);
  world_->crash(*leaders_.at(Pod{1}), false);
  run_for(5s);
  EXPECT_GE(last_superstep("rollback", Pod{1}), saved);
}

TEST_F(Saves, GoOnAloneAlthoughSuperstepsTakeSeconds) {
  start(1s, {.round = 6s, .slow_pod = Pod{2}});
  run_for(120s);
  // With no crash, the gap between crashes is taken to be the whole run.
  const double interval = seconds(interval_between_saves(6s / 4, 121s));
  EXPECT_LT(longest_gap_s("save", Pod{1}), interval + 2 * 6);
}

TEST_F(Saves, ReachTheDisksWithinThreeMinutesHoweverRareCrashesAre) {
  start(1'000'000h, {.round = 200ms});
  run_for(400s);
  EXPECT_LT(longest_gap_s("job_save", std::nullopt), 150);
}

// These saves are so dear that job saves are as far apart as they may be.
TEST_F(Saves, ReachTheDisksWithinThreeMinutesThroughAStormOfCrashes) {
  start(21s, {.round = 1s});
  for (std::size_t crash = 0; crash < 20; ++crash) {
    run_for(20s);
    Host& victim = *leaders_.at(static_cast<Pod>(1 + crash % 2));
    world_->crash(victim, false);
    run_for(1s);
    world_->boot(victim, false, true);
  }
  EXPECT_LT(longest_gap_s("job_save", std::nullopt), 150);
}

}  // namespace
}  // namespace polder::sim
