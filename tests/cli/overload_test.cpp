#include <gtest/gtest.h>

#include "agent/host.hpp"
#include "cli/launch/run_options.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

RunOptions local_job(std::size_t workers_each_core) {
  RunOptions options{.program = {"true"}, .directory = "job", .local = 3};
  options.shape = std::to_string(workers_each_core * usable_cores());
  return options;
}

TEST(Overload, StretchesTheDefaultSilenceUpToALimit) {
  EXPECT_EQ(settings_of(local_job(32)).dead_after, 700ms);
  EXPECT_EQ(settings_of(local_job(33)).dead_after, 1400ms);
  EXPECT_EQ(overload_of(1000, 1), kMaxOverload);
}

TEST(Overload, CountsAgentsToo) {
  RunOptions options = local_job(30);
  options.local = 30 * usable_cores();
  EXPECT_EQ(settings_of(options).dead_after, 2100ms);
}

TEST(Overload, LeavesAGivenSilenceAlone) {
  RunOptions options = local_job(33);
  options.dead_after_seconds = 0.5;
  EXPECT_EQ(settings_of(options).dead_after, 500ms);
}

TEST(SlowMachines, AreNotLookedForOnOneHost) { EXPECT_FALSE(settings_of(local_job(1)).slow_after); }

}  // namespace
}  // namespace polder
