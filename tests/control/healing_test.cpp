#include "control/keepers/healing.hpp"

#include <gtest/gtest.h>

namespace polder::control {
namespace {

using namespace std::chrono_literals;
using Kind = MembershipChange::Kind;

class Healing : public testing::Test {
 protected:
  void expect(Kind kind, const std::string& address) {
    EXPECT_EQ(next_change(state_), (MembershipChange{kind, address}));
  }
  void expect_nothing() { EXPECT_EQ(next_change(state_), std::nullopt); }

  Membership state_{
      .members = {{EtcdMemberId{1}, "a"}, {EtcdMemberId{2}, "b"}, {EtcdMemberId{3}, "c"}},
      .leader = EtcdMemberId{1},
      .wanted = {"a", "b", "c"}};
};

TEST_F(Healing, AWantedVoterGetsTimeAndAnUnwantedOneDoesNot) {
  state_.members[2].silent_for = 500ms;
  expect_nothing();
  state_.members[2].silent_for = 31s;
  expect(Kind::kRemove, "c");
  state_.members[2].silent_for = 3s;
  expect_nothing();
  state_.members[2].refused = true;
  expect(Kind::kRemove, "c");
  state_.members[2].refused = false;
  state_.members[2].silent_for = 0s;
  state_.wanted = {"a", "b", "d"};
  state_.available = {"d"};
  expect(Kind::kRemove, "c");
}

TEST_F(Healing, WaitsLongForAVoterThatMayOnlyBeBusy) {
  state_.members[2].silent_for = 29s;
  expect_nothing();
  state_.members[2].refused = true;
  expect(Kind::kRemove, "c");
}

TEST_F(Healing, NothingChangesWithoutALiveQuorum) {
  state_.members[1].silent_for = state_.members[2].silent_for = 1min;
  expect_nothing();
}

TEST_F(Healing, ALiveVoterRetiresOnlyAfterItsSuccessorVotes) {
  state_.wanted = {"a", "b", "d"};
  expect_nothing();
  state_.available = {"d"};
  expect(Kind::kAddLearner, "d");

  state_.available.clear();
  state_.members.push_back({EtcdMemberId{4}, "d", true, 1s});
  state_.invited = EtcdMemberId{4};
  expect_nothing();
  state_.members[3].silent_for.reset();
  expect(Kind::kPromote, "d");

  state_.members[3].learner = false;
  state_.members[1].silent_for = 0s;
  expect_nothing();
  state_.members[1].silent_for.reset();
  expect(Kind::kRemove, "c");
}

TEST_F(Healing, ALearnerThatNobodyWasToldToStartIsRemoved) {
  state_.wanted = {"a", "b", "d"};
  state_.members.push_back({EtcdMemberId{4}, "d", true, 0s});
  expect(Kind::kRemove, "d");
}

TEST_F(Healing, ASlowLearnerMayCatchUpButADeadOneMakesRoom) {
  state_.wanted = {"a", "b", "d"};
  state_.members.push_back({EtcdMemberId{4}, "d", true, 10s});
  state_.invited = EtcdMemberId{4};
  expect_nothing();
  state_.members[3].refused = true;
  expect(Kind::kRemove, "d");
}

TEST_F(Healing, ALeaderNeverRemovesItself) {
  state_.wanted = {"b", "c"};
  expect_nothing();
}

TEST_F(Healing, LiveVotersStayUntilTheProtocolHasChosen) {
  state_.wanted.clear();
  expect_nothing();
}

}  // namespace
}  // namespace polder::control
