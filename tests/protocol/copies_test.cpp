// Who may be evicted, and what is copied again, when faults come close together.
#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/leader.hpp"
#include "protocol/library.hpp"
#include "protocol/watch.hpp"

namespace polder {
namespace {

Save save_at(Level level, std::uint64_t superstep) {
  Save save{{level, Superstep{superstep}}, {std::vector<Progress>(2)}};
  save.position[level].superstep = Superstep{superstep};
  return save;
}

// As m9, a spare that has just taken the first seat of a pod from m0.
class Copies : public testing::Test {
 protected:
  Copies() {
    PodView view = view_of({9, 1, 2});
    view.number = ViewNumber{1};
    Plan plan{.views = {view}, .origins = {save_at(kJobLevel, 0)}};
    context_.directory.begin(plan);
    context_.plan = plan;
  }

  Context context_{{.shape = Shape::parse("1x3"), .machines = 3}, machine(9), {}, heap()};
};

TEST_F(Copies, TheLastHolderOfAnySaveIsNotEvictedWhileCopiesAreRestored) {
  const Save save = save_at(Level{1}, 3);
  Orders::Standing orders{.view = ViewNumber{1}, .stock = {{save, {{Seat{0}, {machine(1).id}}}}}};
  Watch watch(context_, Pod{0});
  context_.now += 5s;
  watch.think(&orders);
  watch.confirm(machine(1).id, machine(2).id);
  EXPECT_EQ(names(watch.think(&orders)), "");
  orders.copies_whole = true;
  EXPECT_EQ(names(watch.think(&orders)), "m1");
}

TEST_F(Copies, AJobSaveOnSilentMachinesIsNotAtHand) {
  const Save job_save = save_at(kJobLevel, 4);
  context_.directions.committed = context_.directions.job_save = Superstep{4};
  Board board(context_, Pod{0});
  Leader leader(context_, board, Pod{0});
  const auto report = [&](int from, std::vector<Holding> images) {
    leader.receive(machine(from).id,
                   {.standing = {.view = ViewNumber{1}, .images = images}, .base = job_save});
    leader.think();
  };
  report(9, {});
  report(2, {{Seat{1}, job_save}, {Seat{2}, job_save}});
  EXPECT_EQ(leader.copies_at_hand(), nullptr);
  report(9, {{Seat{0}, job_save}});
  EXPECT_NE(leader.copies_at_hand(), nullptr);
}

TEST_F(Copies, AMirrorHandsTheNewestPublicationsToTheNextOccupant) {
  Courier courier(context_);
  Library library(context_, courier);
  const auto item = [](std::uint64_t round) {
    return Item::publication(Seat{2}, kJobLevel, Round{round});
  };
  for (const std::uint64_t round : {1, 2, 3}) {
    library.mirror(item(round), encode(Publication{}), machine(7).id);
  }
  library.note_new_view();
  library.keep_mirrored();
  EXPECT_EQ(context_.effects.size(), 2);
  library.note_mirrored(item(3), machine(2).id);
  EXPECT_FALSE(library.has_handed_on());
  library.note_mirrored(item(2), machine(2).id);
  EXPECT_TRUE(library.has_handed_on());
}

}  // namespace
}  // namespace polder
