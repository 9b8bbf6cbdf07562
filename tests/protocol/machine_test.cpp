// Races that the simulator meets in about one schedule of 100,000, played to one machine.
#include "protocol/machine.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/messages/letter.hpp"
#include "protocol/observations/causes.hpp"
#include "protocol/saves/image.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr bool kOfArchive = true;  // so a failed write halts the job

constexpr JobId kJob{7};
constexpr int kSpare = 9;

PodView numbered(std::uint32_t number, PodView view) {
  view.number = ViewNumber{number};
  return view;
}

// Those of the second or third machine of a pod.
std::vector<Holding> images_of(int place, int first_seat, const Save& save) {
  const int own = first_seat + place;
  return {{static_cast<Seat>(own - 1), save}, {static_cast<Seat>(own), save}};
}

class OneMachine : public testing::Test {
 protected:
  void boot(int number, std::optional<DiskRecord> record = {}) {
    self_ = machine(number);
    machine_.emplace(Settings{.shape = Shape::parse("2x3"), .machines = 6},
                     Volunteer{.member = self_, .record = std::move(record)}, now_);
  }

  // In run 2 of a job whose pods are m0 to m2 and m3 to m5.
  void join(int number, std::optional<DiskRecord> record = {}) {
    hear_the_plan(number, std::move(record));
    if (const auto write = did<effect::WriteRecord>()) {
      machine_->handle(input::RecordWritten{write->record}, now_);
    }
  }
  void hear_the_plan(int number, std::optional<DiskRecord> record = {}) {
    boot(number, std::move(record));
    Plan plan{kJob, 2, {}, {view_of({0, 1, 2}), view_of({3, 4, 5})}, {origin_, origin_}};
    plan.superstep = job_superstep(origin_);
    for (const Seat seat : Range<Seat>{{}, 6}) plan.origin_holders[seat];
    plan.machines = plan.first_seat_count = 6;
    plan.voters.edition = {plan.run};
    plan.prints_again = prints_again_;
    take(input::StoreChanged{{.key = keys::kPlan, .value = encode(plan).header}});
  }

  void take(Input input, Duration gap = kHeartbeat) {
    machine_->handle(std::move(input), now_ += gap);
    effects_ = machine_->advance(now_);
  }
  void hear(int from, LetterBody message, Postmark postmark = {}) {
    take(input::Received{seal({machine(from), self_.id, 1, false, std::move(message), postmark})});
  }

  void report(int from, std::uint32_t view, std::vector<Holding> images = {}) {
    Report report{{.view = ViewNumber{view}, .running = true, .base = origin_},
                  {},
                  std::vector<Round>(2),
                  std::vector<Round>(2)};
    report.standing.images = std::move(images);
    if (!report.standing.images.empty()) {
      const Position& position = report.standing.images.front().save.position;
      report.spread = {position, position};
      report.standing.copied = {position.ordinal()};
    }
    hear(from, std::move(report));
  }

  // As the leader of the pod whose first seat it has. The whole pod saves a line.
  void save_line(int first, const Save& line, bool gets_its_copy) {
    for (const int place : {1, 2}) report(first + place, 0);
    take(
        input::WorkerSaid{static_cast<Rank>(first), from_worker::Saved{line.point, line.position}});
    for (const int place : {1, 2}) {
      report(first + place, 0, images_of(place, first, line));
    }
    if (gets_its_copy)
      hear(first + 2, Offer{Item::image(static_cast<Seat>(first + 2), line.point),
                            encode(Image{line}).header});
  }

  std::optional<std::string> proposed_ending() const {
    const std::optional<effect::Transact> transact = did<effect::Transact>();
    if (!transact || !transact->transaction.put.contains(keys::kEnding)) return std::nullopt;
    return transact->transaction.put.at(keys::kEnding);
  }
  void commit_ending() {
    take(input::StoreChanged{{.key = keys::kEnding, .value = proposed_ending().value()}});
  }

  void list_spares(std::initializer_list<int> numbers) {
    input::StoreListed listing{keys::kSpares};
    for (const int number : numbers)
      listing.entries.push_back({.value = encode(machine(number)).header});
    take(std::move(listing));
  }

  // The last of that kind, in answer to the last input.
  template <class Kind>
  std::optional<Kind> did() const {
    std::optional<Kind> found;
    for (const Effect& effect : effects_) {
      if (const auto* one = std::get_if<Kind>(&effect)) found = *one;
    }
    return found;
  }
  template <class Kind>
  std::optional<Kind> sent_to(int number) const {
    for (const Effect& effect : effects_) {
      const auto* transmit = std::get_if<effect::Transmit>(&effect);
      if (!transmit || transmit->address != machine(number).address) continue;
      const Letter letter = unseal(transmit->frame);
      if (const auto* message = std::get_if<Kind>(&letter.message)) return *message;
    }
    return std::nullopt;
  }
  std::optional<ViewNumber> view_sent_to(int number) const {
    const std::optional<ViewNews> news = sent_to<ViewNews>(number);
    return news ? std::optional(news->view.number) : std::nullopt;
  }

  bool prints_again_ = false;
  Time now_;
  Member self_;
  Save origin_ = save_at(kJobLevel, 0);
  std::optional<Machine> machine_;
  std::vector<Effect> effects_;
};

TEST_F(OneMachine, LearnsAViewThatTheStoreNeverAnnouncedAndPassesItOn) {
  join(2);
  hear(4, Pulse{}, {Pod{1}, ViewNumber{1}});
  EXPECT_EQ(view_sent_to(4), ViewNumber{0});
  hear(4, ViewNews{Pod{1}, numbered(1, view_of({4, 4, 5}))});
  hear(1, ViewNews{Pod{1}, view_of({3, 4, 5})});
  EXPECT_EQ(view_sent_to(1), ViewNumber{1});
}

TEST_F(OneMachine, ShowsItsPodsPresentStepAndNoneFromBeforeARollback) {
  join(4);
  const Save start{{}, {std::vector<Progress>(2)}};
  Orders orders{{.start = start, .base = start}, std::vector<Orders::Limits>(2)};
  orders.slowest = save_at(Level{1}, 70).position;
  hear(3, orders);
  EXPECT_EQ(machine_->status().pods[1].position, orders.slowest);
  hear(3, ViewNews{Pod{1}, numbered(1, view_of({3, 4, 9}))});
  EXPECT_EQ(machine_->status().pods[1].position, start.position);
}

TEST_F(OneMachine, ShowsNoPodAsProtectedWhoseLeaderIsGoneOrSilent) {
  join(4);
  const Save start{{}, {std::vector<Progress>(2)}};
  Orders orders{{.start = start, .base = start, .is_protected = true},
                std::vector<Orders::Limits>(2)};
  orders.summaries = {{.pod = Pod{0},
                       .edition = {ViewNumber{0}, 1},
                       .standing = {.base = start, .is_protected = true},
                       .spread = {start.position, start.position},
                       .reach = start.position,
                       .floors = std::vector<Round>(2)}};
  hear(3, orders);
  EXPECT_TRUE(machine_->status().pods[0].is_protected);
  for (int beat = 0; beat < 30; ++beat) hear(3, orders);
  EXPECT_FALSE(machine_->status().pods[0].is_protected);
  EXPECT_TRUE(machine_->status().pods[1].is_protected);
  take(input::Refused{machine(3).address});
  EXPECT_FALSE(machine_->status().pods[1].is_protected);
}

TEST_F(OneMachine, DoesNotTakeTwoSilencesOfAPodForOne) {
  join(0);
  // Its own pod is always heard. Of the other, only the leader speaks unasked.
  const auto outlasts = [&](Duration span, bool is_silent) {
    std::deque<int> speakers;
    for (const Time end = now_ + span; now_ < end; speakers.pop_front()) {
      if (speakers.empty()) speakers = is_silent ? std::deque{1, 2} : std::deque{3, 1, 2};
      hear(speakers.front(), Pulse{});
      for (const int asked : {4, 5}) {
        if (!is_silent && sent_to<Pulse>(asked)) speakers.push_back(asked);
      }
      if (proposed_ending()) return false;
    }
    return true;
  };
  const Duration cut_off = Settings().cut_off;
  EXPECT_TRUE(outlasts(cut_off - 1s, true));
  EXPECT_TRUE(outlasts(2s, false));
  EXPECT_TRUE(outlasts(cut_off - 1s, true));
  EXPECT_FALSE(outlasts(3s, true));
}

TEST_F(OneMachine, DropsACopyThatDoesNotDecode) {
  join(2);
  const Item item = Item::publication(Seat{1}, kJobLevel, Round{1});
  hear(1, Offer{item, "no publication"});
  EXPECT_FALSE(sent_to<Mirrored>(1));
  hear(1, Offer{item, encode(Publication{}).header});
  EXPECT_TRUE(sent_to<Mirrored>(1));
}

TEST_F(OneMachine, StaysIfTheJobIsStoppingBeforeItHasThePlan) {
  boot(0);
  hear(3, Bulletin{{}, {.stopping = true}});
  EXPECT_FALSE(did<effect::Exit>());
  hear(kSpare, StandingBy{.stopping = true});
  EXPECT_FALSE(did<effect::Exit>());
  take(input::StopAsked{});
  EXPECT_TRUE(did<effect::Exit>());
}

TEST_F(OneMachine, TellsNobodyOfAnEndingBeforeTheStoreHasIt) {
  join(1);
  hear(kSpare, StandingBy{});
  take(input::DiskFailed{"no space", kOfArchive});
  ASSERT_TRUE(proposed_ending());
  EXPECT_FALSE(sent_to<Ending>(0) || sent_to<Ending>(kSpare) || did<effect::WriteRecord>());
  commit_ending();
  EXPECT_TRUE(sent_to<Ending>(0) && sent_to<Ending>(kSpare) && did<effect::WriteRecord>());
}

TEST_F(OneMachine, GivesUpItsOwnEndingForTheOneThatTheStoreHas) {
  join(1);
  take(input::DiskFailed{"no space", kOfArchive});
  take(input::StoreChanged{
      {.key = keys::kEnding, .value = encode(Ending{Outcome::kFinished}).header}});
  EXPECT_EQ(sent_to<Ending>(0).value().outcome, Outcome::kFinished);
}

TEST_F(OneMachine, WithdrawsItsHaltOnHearingThatItWasEvicted) {
  join(3);
  take(input::DiskFailed{"no space", kOfArchive});
  ASSERT_TRUE(proposed_ending());
  PodView view = numbered(1, view_of({kSpare, 4, 5}));
  view.evicted = {machine(3)};
  hear(4, ViewNews{Pod{1}, view});
  EXPECT_FALSE(proposed_ending());
}

TEST_F(OneMachine, SpreadsAHaltIfTheStoreNeverAnswers) {
  join(1);
  take(input::DiskFailed{"no space", kOfArchive});
  for (int turn = 0; turn < 10; ++turn) hear(0, Pulse{});
  EXPECT_EQ(sent_to<Ending>(0).value().outcome, Outcome::kHalted);
}

TEST_F(OneMachine, NamesNoSaveInMemoryInAHaltForItsDisk) {
  const auto named_after = [&](Input fault) {
    join(1);
    hear(0, Bulletin{{}, {.committed = Superstep{9}, .saved = Superstep{9}}});
    take(std::move(fault));
    return decode<Ending>(proposed_ending().value()).in_memory;
  };
  EXPECT_EQ(named_after(input::PrintFailed{"no reader"}), Superstep{9});
  EXPECT_EQ(named_after(input::DiskFailed{"no space", kOfArchive}), Superstep{});
}

TEST_F(OneMachine, RecordsPrintedLinesNoFasterThanItsDiskTakesThem) {
  self_ = machine(0);
  machine_.emplace(Settings{.shape = Shape::parse("1"), .machines = 1, .lone = true},
                   Volunteer{.member = self_}, now_);
  Position position{std::vector<Progress>(1)};
  Plan plan{kJob, 2, {}, {view_of({0})}, {Save{{}, position}}};
  plan.machines = plan.first_seat_count = 1;
  plan.voters = {{2, 0, 1}, {self_.id}};
  take(input::StoreChanged{{.key = keys::kPlan, .value = encode(plan).header}});
  take(input::RecordWritten{did<effect::WriteRecord>().value().record});
  const auto print_a_line = [&] {
    position[kJobLevel].passed = position[kJobLevel].sent;
    position[kJobLevel].sent = position[kJobLevel].sent + 1;
    from_worker::Send part{kJobLevel, position};
    part.tally.lines.push_back({.text = to_blob(bytes_in(std::string("rain\n")))});
    take(input::WorkerSaid{Rank{0}, std::move(part)});
    if (did<effect::Print>()) take(input::Printed{});
    return did<effect::WriteRecord>();
  };
  const DiskRecord first = print_a_line().value().record;
  for (int line = 0; line < 5; ++line) EXPECT_FALSE(print_a_line());
  take(input::RecordWritten{first});
  EXPECT_EQ(did<effect::WriteRecord>().value().record.printed, Round{6});
}

TEST_F(OneMachine, DoubtsAHaltThatTheStoreNeverConfirmedAlthoughItWasAskedToStop) {
  join(1);
  take(input::StopAsked{});
  take(input::DiskFailed{"no space", kOfArchive});
  for (int turn = 0; turn < 10; ++turn) hear(0, Pulse{});
  const Ending ending = sent_to<Ending>(0).value();
  EXPECT_TRUE(ending.was_asked && ending.was_alone);
}

TEST_F(OneMachine, PrintsNothingAheadOfItsReplayWhileTheJobStops) {
  for (const bool is_stopping : {false, true}) {
    join(0);
    for (const int mate : {1, 2}) report(mate, 0);
    from_worker::Send part{kJobLevel, save_at(kJobLevel, 0).position, {}, std::vector<Rank>{}};
    part.position[kJobLevel].sent = Round{1};
    part.tally.lines.push_back({.text = to_blob(bytes_in(std::string("rain\n")))});
    take(input::WorkerSaid{Rank{0}, std::move(part)});
    hear(1, ViewNews{Pod{0}, numbered(1, view_of({0, 1, 2}))});
    for (const int mate : {1, 2}) report(mate, 1);
    if (is_stopping) take(input::StopAsked{});
    for (const int seat : {1, 2, 3, 4, 5}) {
      hear(seat,
           RoundMessage{static_cast<Seat>(seat), Seat{0}, kJobLevel, Round{1}, {}, Subtotal{}});
    }
    EXPECT_EQ(did<effect::Print>().has_value(), !is_stopping);
  }
}

TEST_F(OneMachine, KeepsTheVotesOfItsDiskOnlyForTheSameJob) {
  const MachineId earlier{77};
  join(4, DiskRecord{.job = kJob, .run = 1, .ids = {earlier}});
  EXPECT_EQ(did<effect::WriteRecord>().value().record.ids, (std::set{earlier, self_.id}));
  join(4, DiskRecord{.job = JobId{6}, .run = 1, .ids = {earlier}});
  EXPECT_EQ(did<effect::WriteRecord>().value().record.ids, std::set{self_.id});
}

TEST_F(OneMachine, FetchesASuspectsImageAsASpareAndStartsFromItOnceSeated) {
  join(kSpare);
  const Save line = save_at(kJobLevel, 3);
  const Item item = Item::image(Seat{4}, line.point);
  hear(3, Forewarning{item, machine(5)});
  EXPECT_EQ(sent_to<WantImage>(5).value().item, item);
  hear(5, Offer{item, encode(Image{line}).header});
  hear(3, ViewNews{Pod{1}, numbered(1, view_of({3, kSpare, 5}))});
  EXPECT_EQ(sent_to<Report>(3).value().standing.images, std::vector{Holding(Seat{4}, line)});
}

TEST_F(OneMachine, FetchesOneSuspectsImageAtATime) {
  join(kSpare);
  const auto fetches = [&](int seat) {
    const Item item = Item::image(static_cast<Seat>(seat), {kJobLevel, Superstep{3}});
    hear(3, Forewarning{item, machine(5)});
    return sent_to<WantImage>(5).has_value();
  };
  EXPECT_TRUE(fetches(4));
  EXPECT_FALSE(fetches(1));
  for (int turn = 0; turn < 25; ++turn) hear(3, Pulse{});
  EXPECT_TRUE(fetches(1));
}

TEST_F(OneMachine, ForewarnsTheSpareThatItWouldSeatBeforeItEvictsAnybody) {
  join(4);
  const Save line = save_at(kJobLevel, 3);
  hear(3, Orders{{.start = line, .base = line}, std::vector<Orders::Limits>(2)});
  for (int turn = 0; turn < 4; ++turn) hear(5, Pulse{});
  list_spares({kSpare});
  hear(kSpare, Pulse{});
  const Forewarning warning = sent_to<Forewarning>(kSpare).value();
  EXPECT_EQ(warning.item, Item::image(Seat{3}, line.point));
  EXPECT_EQ(warning.holder, machine(4));
  EXPECT_FALSE(did<effect::Transact>());
}

TEST_F(OneMachine, ListsTheSparesAgainForAnAnswerAndNotAtEachHeartbeat) {
  join(4);
  hear(3, Pulse{});
  while (!did<effect::ListStore>()) hear(5, Pulse{});
  list_spares({kSpare});
  hear(5, Pulse{});
  EXPECT_FALSE(did<effect::ListStore>());
  take(input::StoreAnswered{});
  EXPECT_TRUE(did<effect::ListStore>());
}

// Otherwise a pod of newcomers could not take its logs from a machine that is leaving.
TEST_F(OneMachine, TellsWhoHeldTheObservedValuesAlthoughItKnowsOfNone) {
  join(kSpare);
  hear(3, ViewNews{Pod{1}, numbered(1, view_of({3, kSpare, 5}))});
  const auto testimony = std::get<LogTestimony>(sent_to<ObservationMessage>(3).value().body);
  EXPECT_TRUE(testimony.history.contains(ViewNumber{1}));
}

TEST_F(OneMachine, WaitsForObservedValuesAsLongAsTheyAreComing) {
  join(kSpare);
  const ViewNumber view{1};
  hear(3, ViewNews{Pod{1}, numbered(1, view_of({3, kSpare, 5}))});
  hear(3, ObservationMessage{view, LogRuling{.sources = {{Seat{4}, machine(5).id}}}});
  const Save start = save_at(kJobLevel, 0);
  const auto outlasts_the_cut_off = [&](int sender) {
    for (const Time end = now_ + Settings().cut_off + 2s; now_ < end;) {
      hear(3,
           Orders{{.view = view, .start = start, .base = start}, std::vector<Orders::Limits>(2)});
      if (proposed_ending()) return false;
      take(input::Flowing{machine(sender).address});
      if (proposed_ending()) return false;
    }
    return true;
  };
  EXPECT_TRUE(outlasts_the_cut_off(5));
  EXPECT_FALSE(outlasts_the_cut_off(3));
}

// As the leader of pod 1, whose members have all that they should.
TEST_F(OneMachine, NoticesIfItsWaitForCausesNeverReachesItsLeader) {
  Context context{{.shape = Shape::parse("2x3"), .machines = 6}, machine(5), {}, heap()};
  Plan plan{kJob, 2, {}, {view_of({0, 1, 2}), view_of({3, 4, 5})}, {origin_, origin_}};
  context.directory.begin(plan);
  context.plan = plan;
  context.post.note_observing();
  const std::map<Seat, SeatWorkers> workers;
  Observations observations(context, Pod{1});
  Causes causes(context, Pod{1}, observations, workers);
  causes.take(Rank{5}, from_worker::AwaitCauses{origin_.position});
  for (; context.now < Time{3s}; context.now += kHeartbeat) causes.think();
  EXPECT_EQ(context.post.unanswered_for(2s), std::vector{machine(3).id});
}

TEST_F(OneMachine, AsksTheRootForCausesOnceForItsWholePodAndNoticesIfThatIsInVain) {
  Context context{{.shape = Shape::parse("2x3"), .machines = 6}, machine(3), {}, heap()};
  Plan plan{kJob, 2, {}, {view_of({0, 1, 2}), view_of({3, 4, 5})}, {origin_, origin_}};
  context.directory.begin(plan);
  context.plan = plan;
  CauseCollector collector(context, Pod{1});
  const auto receivers = [&] {
    std::string addresses;
    for (const Effect& effect : std::exchange(context.effects, {}))
      addresses += std::get<effect::Transmit>(effect).address;
    return addresses;
  };
  collector.take(machine(4), cause::Await{Pod{1}, 7});
  collector.take(machine(5), cause::Await{Pod{1}, 9});
  EXPECT_EQ(receivers(), machine(0).address);
  collector.take(cause::Synced{8});
  EXPECT_EQ(receivers(), machine(4).address + machine(0).address);
  for (; context.now < Time{3s}; context.now += kHeartbeat) collector.think();
  EXPECT_EQ(context.post.unanswered_for(2s), std::vector{machine(0).id});
}

TEST_F(OneMachine, SaysThatLinesAreReplacedIfTheFirstRootNeverCould) {
  prints_again_ = true;
  join(1);
  hear(2, ViewNews{Pod{0}, numbered(1, view_of({1, 1, 2}))});
  EXPECT_TRUE(std::ranges::any_of(effects_, [](const Effect& effect) {
    const auto* note = std::get_if<effect::Note>(&effect);
    return note != nullptr && note->kind == "void";
  }));
}

class Protection : public OneMachine {
 protected:
  Protection() {
    join(3);
    for (const int mate : {4, 5}) hear_from(mate, StoreHealth::kSound);
  }

  void hear_from(int mate, StoreHealth store) {
    const std::vector<Round> rounds(2);
    hear(
        mate,
        Report{
            {.running = true, .condition = {.store = store}, .has_handed_on = true, .base = start_},
            Spread{start_.position, start_.position},
            rounds,
            rounds});
  }

  void hear_of_pod_0(StoreHealth store) {
    hear(0, Bulletin{{{.edition = {ViewNumber{0}, ++edition_},
                       .standing = {.base = start_, .condition = {.store = store}},
                       .spread = {start_.position, start_.position},
                       .reach = start_.position,
                       .floors = std::vector<Round>(2)}}});
  }

  bool is_protected() const { return machine_->status().pods[1].is_protected; }

  const Save start_ = save_at(kJobLevel, 0);
  std::uint64_t edition_ = 0;
};

TEST_F(Protection, LapsesWhileTheStoreNeedsAMemberOfThePod) {
  EXPECT_TRUE(is_protected());
  hear_from(4, StoreHealth::kFragile);
  EXPECT_FALSE(is_protected());
  hear_from(4, StoreHealth::kSound);
  EXPECT_TRUE(is_protected());
  take(input::StoreExamined{StoreHealth::kFragile});
  EXPECT_FALSE(is_protected());
}

TEST_F(Protection, LapsesForAnotherPodsKeepersOnlyIfTheStoreIsDown) {
  hear_of_pod_0(StoreHealth::kFragile);
  EXPECT_TRUE(is_protected());
  hear_of_pod_0(StoreHealth::kDown);
  EXPECT_FALSE(is_protected());
}

// As m3, which has saved a line and then learns that it was evicted.
class EvictedAlive : public OneMachine {
 protected:
  EvictedAlive() {
    join(3);
    save_line(3, line_, true);
    PodView view = numbered(1, view_of({kSpare, 4, 5}));
    view.evicted = {machine(3)};
    hear(4, ViewNews{Pod{1}, view});
  }

  const Save line_ = save_at(kJobLevel, 3);
};

TEST_F(EvictedAlive, HandsOutItsCopiesUntilItIsDismissed) {
  EXPECT_EQ(sent_to<Report>(kSpare).value().standing.images.size(), 2);
  hear(kSpare, WantImage{Item::image(Seat{3}, line_.point)});
  EXPECT_TRUE(sent_to<Offer>(kSpare));

  Orders orders{{.view = ViewNumber{1}, .start = line_, .base = line_},
                std::vector<Orders::Limits>(2)};
  hear(kSpare, orders);
  EXPECT_FALSE(did<effect::Exit>());
  orders.standing.dismissed = true;
  hear(kSpare, orders);
  EXPECT_FALSE(did<effect::Exit>().value().ending);
}

TEST_F(EvictedAlive, WritesItsCopiesToItsDiskIfTheJobHalts) {
  hear(4, Ending{Outcome::kHalted});
  EXPECT_EQ(did<effect::WriteFile>().value().file.save, detached(line_));
}

TEST_F(EvictedAlive, CannotHaltTheJob) {
  take(input::DiskFailed{"no space", kOfArchive});
  EXPECT_TRUE(did<effect::Exit>());
  EXPECT_FALSE(proposed_ending());
}

TEST_F(EvictedAlive, CannotHaltTheJobForItsOwnDisk) {
  take(input::DiskFailed{"no space"});
  EXPECT_FALSE(proposed_ending());
}

// The root's pod has a line, and word that the other pod has it too is on its way.
class StaleVote : public OneMachine {
 protected:
  StaleVote() {
    join(0);
    save_line(0, line_, true);
  }

  Summary vote() const {
    return {.pod = Pod{1},
            .edition = {ViewNumber{0}, 1},
            .standing = {.base = save_at(kJobLevel, 0), .lines = {line_}},
            .spread = {line_.position, line_.position},
            .reach = line_.position,
            .floors = std::vector<Round>(2)};
  }

  bool commits_after(Duration gap) {
    take(input::Received{seal({machine(3), self_.id, 1, false, Bulletin{{vote()}}})}, gap);
    return has_committed();
  }
  bool has_committed() const {  // which is news that goes out at once
    const std::optional<Orders> orders = sent_to<Orders>(1);
    return orders && orders->decisions.committed == line_.point.superstep;
  }

  const Save line_ = save_at(kJobLevel, 3);
};

TEST_F(StaleVote, CountsIfNothingHasHappened) { EXPECT_TRUE(commits_after(kHeartbeat)); }

TEST_F(StaleVote, DoesNotCountOnceThatPodHasAnotherView) {
  hear(3, ViewNews{Pod{1}, numbered(1, view_of({3, 8, 9}))});
  EXPECT_FALSE(commits_after(kHeartbeat));
}

TEST_F(StaleVote, DoesNotCountAsTheRootWakesFromAPause) {
  EXPECT_FALSE(commits_after(2s));
  for (const int mate : {1, 2, 1}) hear(mate, Pulse{});
  EXPECT_TRUE(has_committed());
}

TEST_F(StaleVote, IsReportedOnlyOnceEveryMachineKnowsThatItCounts) {
  ASSERT_TRUE(commits_after(kHeartbeat));
  for (const int mate : {1, 2}) {
    EXPECT_EQ(machine_->status().pods[0].saved.ordinal(), 0);
    const std::vector<Round> rounds(2);
    hear(mate, Report{{.running = true,
                       .images = images_of(mate, 0, line_),
                       .base = save_at(kJobLevel, 0),
                       .copied = {ordinal(line_)},
                       .committed = line_.point.superstep},
                      Spread{line_.position, line_.position},
                      rounds,
                      rounds});
  }
  EXPECT_EQ(machine_->status().pods[0].saved, line_.position);
  EXPECT_EQ(machine_->status().saved, Superstep{});

  Summary other = vote();
  other.edition.second = 2;
  other.standing = {.base = line_};
  hear(3, Bulletin{{other}});
  EXPECT_EQ(machine_->status().saved, line_.point.superstep);
}

// The root knows that all copies of a job save are synced, and has asked its disk to record that.
class UnrecordedSave : public OneMachine {
 protected:
  static constexpr Superstep kSave{8};

  UnrecordedSave() { origin_ = save_at(kJobLevel, index(kSave)); }

  void write_copies(Superstep recorded_before) {
    join(0);
    for (const int mate : {1, 2}) report(mate, 0);
    hear(3, Bulletin{{},
                     {.committed = kSave,
                      .storing = kSave,
                      .job_save = kSave,
                      .secured = kSave,
                      .saved = kSave,
                      .recorded = recorded_before}});
    record_ = did<effect::WriteRecord>().value().record;
  }

  // The root's own disk is 0, those of its mates 1 and 2, and 3 stands for the other pod's.
  void record_on(int disk) {
    const Save& start = origin_;
    const Spread spread{start.position, start.position};
    const std::vector<Round> rounds(2);
    const Condition condition{.recorded = kSave};
    if (disk == 0) return take(input::RecordWritten{record_});
    if (disk < 3) {
      return hear(
          disk,
          Report{{.running = true, .condition = condition, .base = start}, spread, rounds, rounds});
    }
    hear(3, Bulletin{{{.pod = Pod{1},
                       .edition = {ViewNumber{0}, 1},
                       .standing = {.base = start, .condition = condition},
                       .spread = spread,
                       .reach = start.position,
                       .floors = rounds}}});
  }

  DiskRecord record_;
};

TEST_F(UnrecordedSave, IsReportedOnlyOnceEveryRecordNamesIt) {
  for (const int last : {0, 1, 3}) {
    write_copies({});
    for (const int disk : {0, 1, 2, 3}) {
      if (disk != last) record_on(disk);
    }
    EXPECT_EQ(machine_->status().job_save, Superstep{});
    record_on(last);
    EXPECT_EQ(machine_->status().job_save, kSave);
    EXPECT_EQ(did<effect::Note>().value().kind, "job_save");
  }
}

TEST_F(UnrecordedSave, IsReportedOnlyOnceTheArchiveHasAllOfIt) {
  write_copies({});
  for (const int disk : {1, 2, 3}) record_on(disk);
  take(input::RecordWritten{record_, "the archive lacks a seat"});
  EXPECT_EQ(machine_->status().job_save, Superstep{});
  EXPECT_EQ(did<effect::WriteRecord>().value().record.job_save, kSave) << "it asks again";
  record_on(0);
  EXPECT_EQ(machine_->status().job_save, kSave);
}

// So the archive has the word before the stop's save counts, and a root that dies then takes
// nothing.
TEST_F(OneMachine, RecordsAStopAsSoonAsItHearsOfIt) {
  for (const int number : {0, 7}) {
    join(number);
    hear(1, Bulletin{{}, {.stopping = true}});
    EXPECT_TRUE(did<effect::WriteRecord>().value().record.was_stopped);
  }
}

TEST_F(OneMachine, RecordsTheMarkAsAVoterUnlessLinesAreOnlyOnTheDiskOfTheRoot) {
  for (const auto& [voter, has_kept] : {std::pair{3, false}, {3, true}, {4, false}}) {
    join(3);
    JobDecisions decisions{.voters = {{2, 0, 1}, {machine(voter).id}}};
    hear(0, Bulletin{{}, decisions});
    take(input::RecordWritten{did<effect::WriteRecord>().value().record});
    decisions.printed = decisions.last_line = Round{5};
    decisions.has_kept_lines = has_kept;
    hear(0, Bulletin{{}, decisions});
    const auto write = did<effect::WriteRecord>();
    EXPECT_EQ(write && write->record.last_line == Round{5}, voter == 3 && !has_kept);
  }
}

TEST_F(OneMachine, RecordsTheMarkOfCausesAsAVoterAlsoWhileLinesAreKept) {
  join(3);
  JobDecisions decisions{.voters = {{2, 0, 1}, {machine(3).id}}, .needs_causes = true};
  hear(0, Bulletin{{}, decisions});
  take(input::RecordWritten{did<effect::WriteRecord>().value().record});
  decisions.printed = decisions.last_line = Round{5};
  decisions.has_kept_lines = true;
  decisions.shown_causes = {1, "5"};
  hear(0, Bulletin{{}, decisions});
  const DiskRecord record = did<effect::WriteRecord>().value().record;
  EXPECT_EQ(record.entries.at(kShownCausesEntry), decisions.shown_causes);
  EXPECT_EQ(std::max(record.printed, record.last_line), Round{});
}

TEST_F(OneMachine, StaysForThePlanIfItIsDrainedAfterOfferingASave) {
  for (const bool has_files : {false, true}) {
    machine_.emplace(Settings{.shape = Shape::parse("2x3"), .machines = 6},
                     Volunteer{.member = machine(7), .files = std::vector<SaveFile>(has_files)},
                     now_);
    take(input::DrainAsked{});
    EXPECT_EQ(did<effect::Exit>().has_value(), !has_files);
    EXPECT_EQ(did<effect::Transact>().value().transaction.erase.empty(), has_files);
  }
  for (int turn = 0; turn < 1000 && !did<effect::Exit>(); ++turn) take(input::StoreAnswered{});
  EXPECT_EQ(did<effect::Exit>().value().ending.value().outcome, Outcome::kUnknown);
}

TEST_F(UnrecordedSave, IsNamedByAHaltOnlyIfEveryRecordNamesAnEarlierOne) {
  for (const std::uint64_t before : {0, 4}) {
    write_copies(Superstep{before});
    take(input::DiskFailed{"no space", kOfArchive});
    commit_ending();
    EXPECT_EQ(sent_to<Ending>(1).value().job_save, before == 0 ? Superstep{} : kSave);
    EXPECT_EQ(did<effect::WriteRecord>().value().record.job_save, kSave);
  }
}

TEST_F(OneMachine, RecordsAsASpareThatItIsNoLongerAVoter) {
  const MachineId earlier{77};
  join(kSpare, DiskRecord{.job = kJob, .run = 1, .ids = {earlier}});
  EXPECT_EQ(did<effect::WriteRecord>().value().record.run, 2U);
  const Voters voters{{2, 0, 1}, {machine(0).id}, {earlier}};
  hear(0, Bulletin{{}, {.voters = voters}});
  EXPECT_EQ(did<effect::WriteRecord>().value().record.voters, voters);
}

TEST_F(OneMachine, TellsTheRootWhoseVotesItsDiskCasts) {
  const MachineId earlier{77};
  const JobDecisions decisions{.voters = {{2, 0, 1}, {machine(0).id, earlier}}};
  for (const JobId job : {kJob, JobId{6}}) {
    const DiskRecord record{.job = job, .run = 1, .ids = {MachineId{76}, earlier}};
    const auto due = [&] { return job == kJob ? Heirs{{earlier, self_.id}} : Heirs{}; };
    join(kSpare, record);
    hear(0, Bulletin{{}, decisions});
    while (!sent_to<StandingBy>(0)) hear(0, Pulse{});
    EXPECT_EQ(sent_to<StandingBy>(0).value().heirs, due());
    join(4, record);
    hear(3, Bulletin{{}, decisions});
    EXPECT_EQ(sent_to<Report>(3).value().decisions.heirs, due());
  }
}

}  // namespace
}  // namespace polder
