// Who may be evicted, and what is copied again, when faults come close together.
#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/leaders/job_leader.hpp"
#include "protocol/leaders/pod_leader.hpp"
#include "protocol/rounds/publication_store.hpp"
#include "protocol/saves/image_store.hpp"

namespace polder {
namespace {

// As m9, a spare that has just taken the first seat of a pod from m0.
class Copies : public testing::Test {
 protected:
  Copies() {
    Plan plan{.views = {view_of({9, 1, 2})}, .origins = {save_at(kJobLevel, 0)}};
    context_.directory.begin(plan);
    context_.plan = plan;
  }

  Context context_{{.shape = Shape::parse("1x3"), .machines = 3}, machine(9), {}, heap()};
  Copier copier_{context_};
  ImageStore image_store_{context_, copier_, std::nullopt, {}};
};

using Copied = std::optional<std::set<std::uint64_t>>;
const Copied kNewcomer;
const Copied kNone{std::in_place};
const Copied kLine{{ordinal(save_at(kJobLevel, 3))}};

// As m9, a spare that leads a pod in which m1 and m2 are left of the old members.
class NewLeader : public testing::Test {
 protected:
  void begin(std::optional<Member> leaving, std::vector<Member> evicted) {
    PodView view = view_of({9, 1, 2});
    view.leaving = std::move(leaving);
    view.evicted = std::move(evicted);
    view.number = ViewNumber{1};
    Plan plan{.views = {view}, .origins = {start_}};
    context_.directory.begin(plan);
    context_.plan = plan;
    context_.decisions.committed = line_.point.superstep;
    leader_.emplace(context_, pod_summaries_.emplace(context_, Pod{0}), Pod{0});
  }

  void report(int from, const Save& base, std::vector<Holding> images, const Copied& copied) {
    context_.post.accept({machine(from), machine(9).id});
    Report report;
    report.standing.view = ViewNumber{1};
    report.standing.running = running_;
    if (running_) report.spread = {line_.position, line_.position};
    report.standing.images = std::move(images);
    report.standing.base = base;
    report.standing.is_newcomer = !copied;
    if (copied) report.standing.copied = *copied;
    report.floors = report.logged = std::vector<Round>(2);
    leader_->receive(machine(from).id, std::move(report));
    leader_->think();
  }
  // They lack the last seat's image of the line.
  void report_all(const Save& base, const Copied& copied) {
    report(9, start_, {}, kNewcomer);
    report(2, start_, {}, kNewcomer);
    report(1, base, {{Seat{0}, line_}, {Seat{1}, line_}}, copied);
  }
  void wake(int number) { report(number, start_, {{Seat{1}, line_}, {Seat{2}, line_}}, kLine); }

  const Save start_ = save_at(kJobLevel, 0);
  const Save line_ = save_at(kJobLevel, 3);
  Context context_{{.shape = Shape::parse("1x3"), .machines = 3}, machine(9), {}, heap()};
  std::optional<PodSummaries> pod_summaries_;
  std::optional<PodLeader> leader_;
  bool running_ = false;  // as members say
};

TEST_F(NewLeader, WaitsForALeaverThatMayHaveTheRestOfACopiedSave) {
  begin(machine(5), {machine(0)});
  report_all(start_, kLine);
  EXPECT_FALSE(leader_->is_running());
  wake(5);
  EXPECT_EQ(pod_summaries_->own().spread.slowest, line_.position);
}

TEST_F(NewLeader, WaitsForEvictedMachinesThatHaveTheRestOfItsBase) {
  begin({}, {machine(5), machine(0)});
  report_all(line_, kLine);
  EXPECT_FALSE(leader_->is_running());
  wake(5);
  EXPECT_EQ(pod_summaries_->own().spread.slowest, line_.position);
}

TEST_F(NewLeader, ChoosesAgainIfItsStartGoesWithAFormerMember) {
  begin({}, {machine(5), machine(0)});
  context_.decisions.committed = {};
  const Save own = detached(line_);
  report(5, start_, {{Seat{2}, own}}, kNone);
  for (const int number : {9, 2}) report(number, start_, {}, kNewcomer);
  report(1, start_, {{Seat{0}, own}, {Seat{1}, own}}, kNone);
  EXPECT_EQ(pod_summaries_->own().spread.slowest, own.position);
  EXPECT_FALSE(leader_->needs_another_start());
  context_.post.mark_gone(machine(5).id);
  leader_->think();
  EXPECT_TRUE(leader_->needs_another_start());
}

TEST_F(NewLeader, WaitsIfNobodyThatItHearsCanRuleOutASaveThatTheyKnowNothingOf) {
  begin({}, {machine(5), machine(0)});
  for (const int number : {9, 1, 2}) report(number, start_, {}, kNewcomer);
  EXPECT_FALSE(leader_->is_running());
}

TEST_F(NewLeader, DoesNotWaitForASaveThatNeverHadItsCopies) {
  begin(machine(5), {machine(0)});
  report_all(start_, kNone);
  EXPECT_TRUE(leader_->is_running());
}

// So a single crash, which leaves every copied save whole, is never waited out.
TEST_F(NewLeader, DoesNotWaitForACopiedSaveThatIsWhole) {
  begin({}, {machine(0)});
  report(2, start_, {{Seat{2}, line_}}, kLine);
  report(9, start_, {}, kNewcomer);
  report(1, start_, {{Seat{0}, line_}, {Seat{1}, line_}}, kLine);
  EXPECT_TRUE(leader_->is_running());
}

TEST_F(NewLeader, CountsASaveOnlyOnceEveryMemberKnowsThatItWasCopied) {
  begin({}, {machine(0)});
  context_.decisions.committed = {};
  const Save own = detached(line_);
  const auto hold = [&](int number, int seat, const Copied& copied) {
    report(number, start_,
           {{static_cast<Seat>(seat), own}, {static_cast<Seat>((seat + 2) % 3), own}}, copied);
  };
  const std::map<int, int> seats{{9, 0}, {1, 1}, {2, 2}};
  // Until they run, they may list what they are about to drop.
  for (const auto& [number, seat] : seats) hold(number, seat, Copied{{ordinal(own)}});
  EXPECT_EQ(pod_summaries_->own().standing.base, start_);
  running_ = true;
  for (const auto& [number, seat] : seats) hold(number, seat, kNone);
  for (const auto& [number, seat] : seats) {
    EXPECT_EQ(pod_summaries_->own().standing.base, start_);
    hold(number, seat, Copied{{ordinal(own)}});
  }
  EXPECT_EQ(pod_summaries_->own().standing.base, own);
}

TEST_F(NewLeader, DetachesItsOwnSaveInAReplayAlthoughItHasALaterLine) {
  begin({}, {});
  context_.decisions.next_line.superstep = Superstep{8};
  const Save own = save_at(kJobLevel, 5);
  Orders::Standing orders{
      .base = start_, .stock = {{line_}, {own}, {save_at(kJobLevel, 10)}}, .save_at = own.point};
  const Spread spread{save_at(kJobLevel, 7).position, save_at(kJobLevel, 7).position};
  SaveScheduler scheduler(context_, *pod_summaries_, orders, spread);
  scheduler.observe(true);
  scheduler.think({});
  EXPECT_EQ(orders.detach, own);
}

TEST_F(NewLeader, DoesNotWaitForAJobSave) {
  begin({}, {machine(5), machine(0)});
  context_.decisions.job_save = line_.point.superstep;
  report_all(line_, kLine);
  EXPECT_TRUE(leader_->is_running());
}

TEST_F(NewLeader, HaltsAtOnceIfThoseWithTheRestOfItsBaseAreGone) {
  begin({}, {machine(5), machine(0)});
  for (const int number : {5, 0}) {
    context_.post.send(machine(number), Pulse{});
    context_.post.mark_gone(machine(number).id);
  }
  report_all(line_, kLine);
  EXPECT_EQ(context_.verdict.value().outcome, Outcome::kHalted);
}

TEST_F(NewLeader, HaltsWithinTheCutOffIfTheyStaySilent) {
  begin({}, {machine(5), machine(0)});
  report_all(line_, kLine);
  context_.now += context_.settings.cut_off / 2;
  leader_->think();
  EXPECT_FALSE(context_.verdict);
  context_.now += context_.settings.cut_off / 4;
  leader_->think();
  EXPECT_TRUE(context_.verdict);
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
  JobDecisions decide(std::initializer_list<Seat> seats_with_line, Duration lasting = {}) {
    PodSummaries pod_summaries(context_, Pod{0});
    PodLeader leader(context_, pod_summaries, Pod{0});
    JobLeader job_leader(context_, pod_summaries);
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
    job_leader.think({});
    for (const Time end = context_.now + lasting; context_.now < end; context_.now += kHeartbeat)
      job_leader.think({});
    return context_.decisions;
  }

  Save base_ = save_at(Level{1}, 9);
  Context context_;
};

TEST_F(FixedLines, OneThatNoPodHoldsOrWillTakeAgainIsPassedOver) {
  EXPECT_EQ(decide({Seat{1}, Seat{2}}).storing, Superstep{4});
  const JobDecisions next = decide({Seat{1}, Seat{2}});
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
    context_.decisions.next_line = {1, Superstep{3}};
  }
};

TEST_F(NamedLines, OneThatEveryBaseIsPastIsPassedOver) {
  EXPECT_EQ(decide({}).committed, Superstep{4});
}

TEST_F(NamedLines, OneThatIsStillBeingCopiedForTheDisksIsWaitedFor) {
  context_.decisions.next_line.superstep = context_.decisions.storing = Superstep{4};
  EXPECT_EQ(decide({Seat{0}, Seat{1}, Seat{2}}).committed, Superstep{});
}

TEST_F(NamedLines, AJobSaveThatIsOutOfReachIsBroughtForward) {
  context_.decisions.next_line.superstep = context_.decisions.storing = Superstep{30'000};
  JobDecisions stale = context_.decisions;
  JobDecisions fresh = decide({}, 2s);
  EXPECT_LE(fresh.next_line.superstep, Superstep{6});
  EXPECT_EQ(fresh.storing, fresh.next_line.superstep);
  fresh.merge(stale);
  stale.merge(fresh);
  EXPECT_EQ(fresh.storing, fresh.next_line.superstep);
  EXPECT_EQ(stale, fresh);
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
    context_.decisions.committed = context_.decisions.job_save = job_save_.point.superstep;
  }

  const Save job_save_ = save_at(kJobLevel, 4);
  Context context_{{.shape = Shape::parse("2x3"), .machines = 6}, machine(3), {}, heap()};
};

TEST_F(ThirdCopies, AreSoughtWhereAnEarlierViewMayHavePutThem) {
  Copier copier(context_);
  ImageStore image_store(context_, copier, Pod{1}, {});
  for (int beat = 0; beat < 14; ++beat) {
    image_store.fetch(Seat{3}, job_save_, {});
    context_.now += kHeartbeat;
  }
  std::set<std::string> asked;
  for (const Effect& effect : context_.effects)
    asked.insert(std::get<effect::Transmit>(effect).address);
  EXPECT_TRUE(asked.contains(machine(1).address) && asked.contains(machine(2).address));
}

TEST_F(ThirdCopies, AreLentFromTheirFiles) {
  Copier copier(context_);
  ImageStore image_store(context_, copier, Pod{1},
                         {{.save = job_save_, .run = 1, .seat_count = 6}});
  image_store.serve({}, Item::image(Seat{0}, job_save_.point));
  EXPECT_TRUE(std::get<effect::ReadFile>(context_.effects.at(0)).in_place);
}

TEST_F(ThirdCopies, AreNotPromisedFromADiskThatHangs) {
  Copier copier(context_);
  ImageStore image_store(context_, copier, Pod{1},
                         {{.save = job_save_, .run = 1, .seat_count = 6}});
  const auto count_answers = [&] {
    context_.effects.clear();
    image_store.serve(machine(0), Item::image(Seat{0}, job_save_.point));
    return context_.effects.size();
  };
  count_answers();
  EXPECT_EQ(count_answers(), 1U);
  context_.disk_failure = "it has not answered";
  EXPECT_EQ(count_answers(), 0U);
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
  image_store_.keep(Seat{0}, image);

  int turns = 1;
  for (; !image_store_.fetch(Seat{0}, save, {}) && turns < 10; ++turns, context_.now += 10ms) {
    EXPECT_TRUE(image_store_.is_fetching());
  }
  EXPECT_EQ(turns, 3);
  EXPECT_FALSE(image_store_.is_fetching());
  EXPECT_TRUE(std::ranges::none_of(pieces, &Buffer::is_dormant));
}

TEST_F(Copies, AMirrorHandsTheNewestPublicationsToTheNextOccupant) {
  PublicationStore publication_store(context_, copier_);
  const auto item = [](std::uint64_t round) {
    return Item::publication(Seat{2}, kJobLevel, Round{round});
  };
  for (const std::uint64_t round : {1, 2, 3}) {
    publication_store.mirror(item(round), encode(Publication{}), machine(7).id);
  }
  publication_store.note_new_view();
  publication_store.keep_mirrored();
  EXPECT_EQ(context_.effects.size(), 2);
  publication_store.note_mirrored(item(3), machine(2).id);
  EXPECT_FALSE(publication_store.has_handed_on());
  publication_store.note_mirrored(item(2), machine(2).id);
  EXPECT_TRUE(publication_store.has_handed_on());
}

}  // namespace
}  // namespace polder
