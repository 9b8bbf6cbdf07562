#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "protocol/observations/log_arbiter.hpp"

namespace polder {
namespace {

// A pod of one seat. Each of `views` names its two holders.
class Logs {
 public:
  explicit Logs(const std::vector<std::pair<int, int>>& views) {
    for (const auto& [occupant, partner] : views) {
      const ViewNumber number{history_.size()};
      history_[number][Seat{0}] = {machine(occupant).id, machine(partner).id};
    }
  }

  Logs& without_a_ruling_in(std::uint64_t view) {
    history_.at(ViewNumber{view}).clear();
    return *this;
  }
  Logs& veteran(int number, std::optional<std::uint64_t> log, bool observes = true) {
    LogTestimony& testimony = testimonies_[machine(number).id] = {observes, true, {}, history_};
    if (log) testimony.logs[Seat{0}] = ViewNumber{*log};
    return *this;
  }
  Logs& newcomer(int number) {
    testimonies_[machine(number).id] = {};
    return *this;
  }

  std::string source(std::initializer_list<int> seated) const {
    const auto sources = find_logs(testimonies_, view_of(seated).seats, {Seat{0}, 1});
    if (!sources) return "lost";
    return sources->empty() ? "empty" : fmt::format("m{}", index(sources->at(Seat{0})) - 1);
  }

 private:
  HolderHistory history_;
  std::map<MachineId, LogTestimony> testimonies_;
};

TEST(ObservationLogs, ComeFromThePartnerAfterACrash) {
  EXPECT_EQ(Logs({{0, 1}, {3, 1}}).newcomer(3).veteran(1, 0).veteran(2, {}).source({3, 1, 2}),
            "m1");
}

TEST(ObservationLogs, NeedAnotherRulingIfTheFormerMemberThatHasOneFallsSilent) {
  Context context({.shape = Shape::parse("1"), .machines = 2}, machine(3), {}, heap());
  PodView view = view_of({3, 4});
  view.number = ViewNumber{1};
  view.evicted = {machine(0)};
  context.roster.emplace(context.seating, std::vector{view});
  LogArbiter arbiter(context, Pod{0});
  context.post.accept({machine(0), machine(3).id});
  arbiter.receive(machine(0), {.observes = true, .logs = {{Seat{0}, ViewNumber{0}}}});
  for (const int seated : {3, 4})
    arbiter.receive(machine(seated), {.history = {{view.number, {}}}});
  EXPECT_FALSE(arbiter.has_lost_a_source());
  context.now += 2 * context.settings.dead_after;
  EXPECT_TRUE(arbiter.has_lost_a_source());
}

TEST(ObservationLogs, AreLostWithBothHoldersOnlyIfTheProgramObserves) {
  const auto after_two = [] { return Logs({{0, 1}, {3, 2}}).newcomer(3); };
  EXPECT_EQ(after_two().veteran(2, {}).source({3, 2}), "lost");
  EXPECT_EQ(after_two().veteran(2, {}, false).source({3, 2}), "empty");
}

// m0 gave its seat to m3 in view 1, and is still leaving.
TEST(ObservationLogs, OfAnOlderViewCountOnlyIfAHolderOfEachLaterOneIsHere) {
  const auto moved = [](int occupant) {
    return Logs({{0, 1}, {3, 1}, {occupant, 2}}).veteran(0, 0).veteran(2, {}).newcomer(occupant);
  };
  EXPECT_EQ(moved(3).source({3, 2}), "m0");
  EXPECT_EQ(moved(4).source({4, 2}), "lost");
}

// m0 crashed with a podmate, and the spare that took its seat in view 1 was dead too.
TEST(ObservationLogs, OfAnOlderViewCountIfNoLaterOneHadItsRuling) {
  Logs logs({{0, 1}, {3, 4}, {5, 1}});
  EXPECT_EQ(Logs(logs).veteran(1, 0).newcomer(5).source({5, 1}), "lost");
  EXPECT_EQ(logs.without_a_ruling_in(1).veteran(1, 0).newcomer(5).source({5, 1}), "m1");
}

}  // namespace
}  // namespace polder
