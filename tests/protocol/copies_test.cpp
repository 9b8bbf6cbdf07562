// Who may be evicted, and what is copied again, when faults come close together.
#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/director.hpp"
#include "protocol/leader.hpp"
#include "protocol/library.hpp"
#include "protocol/watch.hpp"

namespace polder {
namespace {

// As m9, a spare that has just taken the first seat of a pod from m0.
class Copies : public testing::Test {
 protected:
  explicit Copies(std::optional<Member> leaving = {}) {
    PodView view = view_of({9, 1, 2});
    view.leaving = std::move(leaving);
    view.number = ViewNumber{1};
    Plan plan{.views = {view}, .origins = {save_at(kJobLevel, 0)}};
    context_.directory.begin(plan);
    context_.plan = plan;
    leader_.emplace(context_, board_.emplace(context_, Pod{0}), Pod{0});
  }

  // Of m1, which has long been silent, on the word of m2.
  bool evicts(const std::optional<Inventory>& inventory, std::vector<Holding> testimony = {}) {
    Watch watch(context_, Pod{0}, vault_);
    context_.now += 5s;
    watch.think([&] { return inventory; });
    watch.confirm(machine(2).id, {machine(1).id, std::move(testimony)});
    return names(watch.think([&] { return inventory; })) == "m1";
  }

  void report(int from, const Save& base, std::vector<Holding> images, std::uint64_t vouched) {
    leader_->receive(machine(from).id,
                     {.standing = {.view = ViewNumber{1}, .images = images, .base = base},
                      .floors = std::vector<Round>(2),
                      .logged = std::vector<Round>(2),
                      .vouched = vouched});
    leader_->think();
  }

  Context context_{{.shape = Shape::parse("1x3"), .machines = 3}, machine(9), {}, heap()};
  Courier courier_{context_};
  Vault vault_{context_, courier_, std::nullopt, {}};
  std::optional<Board> board_;
  std::optional<Leader> leader_;
  const Save start_ = save_at(kJobLevel, 0);
};

TEST_F(Copies, TheLastHolderOfASaveIsWaitedForOnlyIfThatMayHaveBeenPromised) {
  Inventory inventory{start_, {{save_at(Level{1}, 3), {{Seat{0}, {machine(1).id}}}, true}}};
  EXPECT_FALSE(evicts(inventory));
  inventory.stock.front().was_promised = false;
  EXPECT_TRUE(evicts(inventory));
}

TEST_F(Copies, TheLastHolderOfALineBehindTheBaseIsNotWaitedFor) {
  const Stock line{save_at(kJobLevel, 2), {{Seat{0}, {machine(1).id}}}, true};
  EXPECT_TRUE(evicts({{save_at(Level{1}, 3), {line}}}));
  EXPECT_FALSE(evicts({{line.save, {line}}}));
}

TEST_F(Copies, AJobSaveOnSilentMachinesIsNotAtHand) {
  const Save job_save = save_at(kJobLevel, 4);
  context_.directions.committed = context_.directions.job_save = Superstep{4};
  report(9, job_save, {}, kAnySave);
  EXPECT_FALSE(evicts(leader_->inventory()));
  report(2, job_save, {{Seat{1}, job_save}, {Seat{2}, job_save}}, 4);
  EXPECT_FALSE(evicts(leader_->inventory()));
  EXPECT_TRUE(evicts(leader_->inventory(), {{Seat{0}, job_save}}));
  report(9, job_save, {{Seat{0}, job_save}}, kAnySave);
  EXPECT_TRUE(evicts(leader_->inventory()));
}

TEST_F(Copies, ANewLeaderWaitsForTheRestOfALineThatItsPredecessorMayHaveAnnounced) {
  const Save line = save_at(kJobLevel, 3);
  report(9, start_, {}, kAnySave);
  report(2, start_, {{Seat{2}, line}}, 0);
  EXPECT_TRUE(evicts(leader_->inventory()));
  report(2, start_, {{Seat{1}, line}, {Seat{2}, line}}, 3);
  EXPECT_FALSE(evicts(leader_->inventory()));
}

TEST_F(Copies, ANewLeaderWaitsIfNobodyThatItHearsCanRuleOutASaveThatTheyKnowNothingOf) {
  report(9, start_, {}, kAnySave);
  report(2, start_, {}, kAnySave);
  EXPECT_FALSE(evicts(leader_->inventory()));
  report(2, start_, {}, 3);  // it was told of that save, and has yet to copy any of it
  EXPECT_FALSE(evicts(leader_->inventory()));
  report(2, start_, {}, 0);
  EXPECT_TRUE(evicts(leader_->inventory()));
}

TEST_F(Copies, AMemberWaitsIfASaveMayHaveBeenPromisedThatItsLastOrdersDoNotList) {
  Voucher voucher(vault_, false);  // the vault has no duties, so it can rule out nothing
  const Orders::Standing orders{.base = start_};
  voucher.note_first_orders(orders, view_of({0, 1, 2}));
  EXPECT_FALSE(evicts(voucher.recall(orders)));
  voucher.note_first_orders(orders, view_of({0, 3, 2}));
  EXPECT_TRUE(evicts(voucher.recall(orders)));
}

// The same, while m5 is still leaving the last seat, which m2 has taken.
class Farewell : public Copies {
 protected:
  Farewell() : Copies(machine(5)) { context_.directions.committed = line_.point.superstep; }

  void report_all(std::uint64_t vouched) {
    report(9, start_, {}, kAnySave);
    report(2, start_, {}, kAnySave);
    report(1, start_, {{Seat{0}, line_}, {Seat{1}, line_}}, vouched);
  }
  bool has_started() const {
    return std::ranges::any_of(context_.effects, [](const Effect& effect) {
      const auto* note = std::get_if<effect::Note>(&effect);
      return note && note->kind == "restart";
    });
  }

  const Save line_ = save_at(kJobLevel, 3);
};

TEST_F(Farewell, IsWaitedForIfItMayHaveTheRestOfAPromisedSave) {
  report_all(3);
  EXPECT_FALSE(has_started());
  context_.post.accept({machine(5), machine(9).id});
  report(5, start_, {{Seat{1}, line_}, {Seat{2}, line_}}, 3);
  EXPECT_TRUE(has_started());
  EXPECT_EQ(board_->own().spread.slowest, line_.position);
}

TEST_F(Farewell, IsNotWaitedForIfThatSaveWasNeverPromised) {
  report_all(0);
  EXPECT_TRUE(has_started());
}

// As the root of a job that saves every second superstep, and whose one pod has a pod save beyond
// line 4. The workers wait there until a line is chosen for the disks.
class FixedLines : public testing::Test {
 protected:
  explicit FixedLines(std::map<Level, std::uint64_t> save_every = {{kJobLevel, 2}})
      : context_{{.shape = Shape::parse("1x3"), .machines = 3, .save_every = std::move(save_every)},
                 machine(0),
                 {},
                 heap()} {
    Plan plan{.views = {view_of({0, 1, 2})}, .origins = {save_at(kJobLevel, 0)}};
    context_.directory.begin(plan);
    context_.plan = plan;
    base_.position[kJobLevel].superstep = Superstep{4};
  }

  // All machines have the base. Only m0 has anything of the line.
  Directions decide(std::initializer_list<Seat> seats_with_line) {
    Board board(context_, Pod{0});
    Leader leader(context_, board, Pod{0});
    Director director(context_, board);
    for (const int number : {0, 1, 2}) {
      Report report;
      report.standing.running = true;
      report.standing.base = base_;
      report.spread = Spread{base_.position, base_.position};
      report.floors = report.logged = std::vector<Round>(2);
      std::vector<Holding>& images = report.standing.images;
      for (const Seat seat : context_.seating.seats()) images.push_back({seat, base_});
      for (const Seat seat : seats_with_line) {
        if (number == 0) images.push_back({seat, save_at(kJobLevel, 4)});
      }
      leader.receive(machine(number).id, std::move(report));
    }
    leader.think();
    director.think();
    return context_.directions;
  }

  Save base_ = save_at(Level{1}, 9);
  Context context_;
};

TEST_F(FixedLines, OneThatNoPodHoldsOrWillTakeAgainIsPassedOver) {
  EXPECT_EQ(decide({Seat{1}, Seat{2}}).storing, Superstep{4});
  const Directions next = decide({Seat{1}, Seat{2}});
  EXPECT_GT(next.next_line.superstep, Superstep{4});
  EXPECT_EQ(next.job_save, Superstep{});
}

TEST_F(FixedLines, OneThatIsStillBeingCopiedIsWaitedFor) {
  EXPECT_EQ(decide({Seat{0}, Seat{1}, Seat{2}}).committed, Superstep{});
}

// The same with no fixed interval.
class NamedLines : public FixedLines {
 protected:
  NamedLines() : FixedLines(std::map<Level, std::uint64_t>{}) {
    context_.directions.next_line = {1, Superstep{3}};
  }
};

TEST_F(NamedLines, OneThatEveryBaseIsPastIsPassedOver) {
  EXPECT_EQ(decide({}).committed, Superstep{4});
}

TEST_F(NamedLines, OneThatIsStillBeingCopiedForTheDisksIsWaitedFor) {
  context_.directions.next_line.superstep = context_.directions.storing = Superstep{4};
  EXPECT_EQ(decide({Seat{0}, Seat{1}, Seat{2}}).committed, Superstep{});
}

// As m3, whose pod has the third copies of a job save that pod 0 has lost from memory.
class ThirdCopies : public testing::Test {
 protected:
  ThirdCopies() {
    const Save start = save_at(kJobLevel, 0);
    Plan plan{
        .run = 1, .views = {view_of({0, 1, 2}), view_of({3, 4, 5})}, .origins = {start, start}};
    context_.directory.begin(plan);
    context_.plan = plan;
    context_.directions.committed = context_.directions.job_save = job_save_.point.superstep;
  }

  const Save job_save_ = save_at(kJobLevel, 4);
  Context context_{{.shape = Shape::parse("2x3"), .machines = 6}, machine(3), {}, heap()};
};

TEST_F(ThirdCopies, AreAtStakeWhileTheirPodAwaitsThem) {
  EXPECT_TRUE(stakes_in(machine(4).id, {job_save_}, context_, Pod{1}).empty());
  const auto stakes =
      stakes_in(machine(4).id, {.base = job_save_, .lent = job_save_}, context_, Pod{1});
  ASSERT_EQ(stakes.size(), 1);
  EXPECT_EQ(stakes.front().image.seat, Seat{1});
  EXPECT_EQ(names(stakes.front().witnesses), "m1 m2");
}

TEST_F(ThirdCopies, AreSoughtWhereAnEarlierViewMayHavePutThem) {
  Courier courier(context_);
  Vault vault(context_, courier, Pod{1}, {});
  for (int beat = 0; beat < 14; ++beat) {
    vault.fetch(Seat{3}, job_save_, {});
    context_.now += kHeartbeat;
  }
  std::set<std::string> asked;
  for (const Effect& effect : context_.effects)
    asked.insert(std::get<effect::Transmit>(effect).address);
  EXPECT_TRUE(asked.contains(machine(1).address) && asked.contains(machine(2).address));
}

TEST_F(ThirdCopies, AreLentFromTheirFiles) {
  Courier courier(context_);
  Vault vault(context_, courier, Pod{1}, {{context_.plan->job, Seat{0}, job_save_, 1}});
  vault.serve({}, Item::image(Seat{0}, job_save_.point));
  EXPECT_TRUE(std::get<effect::ReadFile>(context_.effects.at(0)).in_place);
}

class Sleeper : public Buffer {
 public:
  Sleeper() : Buffer(kMinAttachedBytes) { adopt_digest({}); }
  bool is_dormant() const override { return plain_.empty(); }

 private:
  std::span<std::byte> wake() const override {
    plain_.resize(size());
    return plain_;
  }

  mutable std::vector<std::byte> plain_;
};

TEST_F(Copies, ADormantImageIsWokenOverSeveralTurns) {
  const Save save = save_at(kJobLevel, 4);
  Blob pieces(300);
  for (Piece& piece : pieces) piece = std::make_shared<Sleeper>();
  Image image{save};
  image.logs[kJobLevel][Round{}].batches[Seat{0}].parcels.push_back({.body = pieces});
  vault_.keep(Seat{0}, image);

  int turns = 1;
  for (; !vault_.fetch(Seat{0}, save, {}) && turns < 10; ++turns, context_.now += 10ms) {
    EXPECT_TRUE(vault_.is_fetching());
  }
  EXPECT_EQ(turns, 3);
  EXPECT_FALSE(vault_.is_fetching());
  EXPECT_TRUE(std::ranges::none_of(pieces, &Buffer::is_dormant));
}

TEST_F(Copies, AMirrorHandsTheNewestPublicationsToTheNextOccupant) {
  Library library(context_, courier_);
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
