#include "cli/remote/run_ending.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace polder::remote {
namespace {

enum class Event : std::uint8_t { kStart, kReport, kStop, kOutage, kCutOff, kReturn, kFinish };

// A job's true state, beside what its launcher has heard of that.
struct Model {
  bool has_started = false;
  bool is_connected = true;
  std::optional<Outcome> end;
  RunSight sight{.any_awake = true};

  void take(Event event) {
    if (event == Event::kStart) has_started = !end;
    if (event == Event::kFinish && has_started && !end) end = Outcome::kFinished;
    if (event == Event::kReport) exchange_news();
    if (event == Event::kOutage) is_connected = false;
    if (event == Event::kReturn) is_connected = true;
    if (event == Event::kStop) {
      sight.is_stopping = true;
      // A late spare obeys at once.
      if (!sight.reported) sight.reported = Ending{Outcome::kHalted};
    }
    if (!is_connected && !sight.is_lost) {
      sight.any_awake = false;
      sight.is_hidden = true;
      sight.is_overdue |= event == Event::kCutOff;
    }
  }

  void exchange_news() {
    if (!is_connected) return;
    if (sight.is_stopping && !end) end = Outcome::kHalted;
    sight.has_started = has_started;
    sight.is_hidden = sight.is_overdue = false;
    sight.any_awake = !end;
    if (!end) return;
    sight.reported = Ending{*end};
    sight.is_members_word = has_started;
    sight.is_lost = true;
  }
};

TEST(RunEnding, IsTrueOfTheJobInEveryOrderOfEvents) {
  using enum Event;
  std::array events{kStart, kReport, kStop, kOutage, kCutOff, kReturn, kFinish};
  do {
    SCOPED_TRACE(testing::PrintToString(events));
    Model job;
    std::optional<Ending> found;
    for (const Event event : events) {
      if (!found) job.take(event);
      found = find_ending(job.sight);
    }
    for (const Event event : {kReturn, kReport}) {
      if (!found) job.take(event);
      found = find_ending(job.sight);
    }
    ASSERT_TRUE(found);
    ASSERT_EQ(found->outcome, job.sight.is_overdue ? Outcome::kUnknown : job.end);
  } while (std::ranges::next_permutation(events).found);
}

TEST(RunEnding, RefusesNoStartThatMayHaveSucceededOutOfSight) {
  RunSight sight{.failed_start = Ending{Outcome::kRefused}, .is_hidden = true};
  EXPECT_FALSE(find_ending(sight));
  sight.is_hidden = false;
  EXPECT_TRUE(find_ending(sight));
}

}  // namespace
}  // namespace polder::remote
