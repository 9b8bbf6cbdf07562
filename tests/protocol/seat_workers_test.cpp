#include "protocol/rounds/seat_workers.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace polder {
namespace {

// Its one worker has just saved line 4, which does not count yet.
class AfterALine : public testing::Test {
 protected:
  AfterALine() {
    context_.roster.emplace(context_.seating, std::vector{view_of({0}), view_of({1})});
    context_.plan.emplace();
    context_.decisions.next_line.superstep = line_.point.superstep;
    orders_.standing.base = save_at(kJobLevel, 3);
    seat_workers_.start({orders_.standing.base}, orders_);
    seat_workers_.take(Rank{0}, from_worker::Saved{line_.point, line_.position});
  }

  bool passes_on(SavePoint point) {
    orders_.standing.save_at = point;
    context_.effects.clear();
    seat_workers_.obey(orders_);
    return std::ranges::any_of(context_.effects, [](const Effect& effect) {
      const auto* tell = std::get_if<effect::TellWorker>(&effect);
      return tell != nullptr && std::holds_alternative<to_worker::SaveAt>(tell->message);
    });
  }

  const Save line_ = save_at(kJobLevel, 4);
  const SavePoint pod_save_{Level{1}, Superstep{50}};
  Orders orders_{.limits = {{}, {}}};
  Context context_{{.shape = Shape::parse("2x1"), .machines = 2}, machine(0), {}, heap()};
  Copier copier_{context_};
  PublicationStore publication_store_{context_, copier_};
  LogSpiller log_spiller_{context_};
  SeatWorkers seat_workers_{context_, publication_store_, log_spiller_, Seat{0}};
};

TEST_F(AfterALine, APodSaveThatWasOrderedInIgnoranceOfItIsNeverTaken) {
  EXPECT_FALSE(passes_on(pod_save_));
  orders_.standing.base = line_;
  EXPECT_FALSE(passes_on(pod_save_));
  EXPECT_TRUE(passes_on({Level{1}, Superstep{90}}));
}

TEST_F(AfterALine, WorkersOutlastNoRollbackToASaveBeforeTheirStart) {
  Save next = save_at(kJobLevel, 5);
  next.position[kJobLevel].sent = next.position[kJobLevel].passed = Round{1};
  seat_workers_.take(Rank{0}, from_worker::Saved{next.point, next.position});
  EXPECT_TRUE(seat_workers_.can_outlast_rollback_to(save_at(kJobLevel, 3)));
  EXPECT_FALSE(seat_workers_.can_outlast_rollback_to(save_at(kJobLevel, 2)));
}

TEST_F(AfterALine, NoLaterLineCancelsTheSaveOfAMove) {
  orders_.standing.park_at = {pod_save_};
  ASSERT_TRUE(passes_on(pod_save_));
  const ToWorker& order = std::get<effect::TellWorker>(context_.effects.front()).message;
  EXPECT_FALSE(std::get<to_worker::SaveAt>(order).is_periodic);
}

TEST_F(AfterALine, AMoveStillGetsItsSave) {
  orders_.standing.park_at = {pod_save_};
  EXPECT_TRUE(passes_on(pod_save_));
}

TEST(Publications, AskForALineOnceTheyOutgrowTheStateAndWaitForItBeforeTheBudgetIsGone) {
  Context context{{.shape = Shape::parse("1x1"), .machines = 1}, machine(0), {}, heap()};
  context.roster.emplace(context.seating, std::vector{view_of({0})});
  context.plan.emplace();
  Copier copier{context};
  PublicationStore publication_store{context, copier};
  LogSpiller log_spiller{context};
  SeatWorkers seat_workers{context, publication_store, log_spiller, Seat{0}};
  const Orders orders{.standing = {.base = save_at(kJobLevel, 0)}, .limits = {{}, {}}};
  seat_workers.start({orders.standing.base}, orders);

  Position position = orders.standing.base.position;
  const auto publish = [&](std::size_t mebibytes) {
    const Segment all{.pages = to_blob(std::vector<std::byte>(mebibytes << 20))};
    position[kJobLevel] = {position[kJobLevel].sent + 1, position[kJobLevel].sent};
    seat_workers.take(
        Rank{0}, from_worker::Send{.position = position, .publication = {{SpaceId{}, {{all}}}}});
    seat_workers.deliver(orders);
  };
  publish(10);
  EXPECT_FALSE(seat_workers.condition().pressed);
  publish(10);
  EXPECT_EQ(seat_workers.condition().pressed, kJobLevel);
  EXPECT_FALSE(seat_workers.condition().full);
  EXPECT_EQ(seat_workers.log().budget_bytes(), 256 << 20);
  publish(100);
  EXPECT_TRUE(seat_workers.condition().full);
  EXPECT_EQ(seat_workers.log().budget_bytes(), 300 << 20);
}

}  // namespace
}  // namespace polder
