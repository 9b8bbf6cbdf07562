#include <gmock/gmock.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "model/memory_store.hpp"
#include "protocol/context.hpp"
#include "protocol/leaders/pod_tree.hpp"
#include "protocol/membership/view_changer.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/rounds/reads.hpp"

namespace polder {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Machine 7, of pod 2, in a run of 40 pods of three whose plan covers pod 0 alone.
class Lookups : public testing::Test {
 protected:
  static constexpr int kPods = 40;

  explicit Lookups(std::optional<std::size_t> host_number = {}) {
    Plan plan{.origins = std::vector<Save>(kPods, {{}, {std::vector<Progress>(2)}})};
    for (int first = 0; first < 3 * kPods; first += 3) {
      plan.views.push_back(view_of({first, first + 1, first + 2}));
    }
    store_.apply({.put = entries_of(plan, context_.seating, 1)});
    context_.plan = decode<Plan>(store_.list(keys::kPlan).front().value);
    directory_.begin(*context_.plan, host_number);
    settle();
  }

  // Answers the directory's listings until it asks for no more.
  void settle() {
    listed_.clear();
    sent_to_.clear();
    for (directory_.think(); !context_.effects.empty(); directory_.think()) {
      ++round_trips_;
      for (const Effect& effect : std::exchange(context_.effects, {})) {
        if (const auto* list = std::get_if<effect::ListStore>(&effect)) {
          listed_.push_back(list->prefix);
          for (ViewNews& news : directory_.receive({list->prefix, store_.list(list->prefix)})) {
            if (includes(news.view.seats, context_.self.id)) directory_.appoint(news.pod);
            context_.roster->install(news.pod, std::move(news.view));
          }
        } else {
          sent_to_.push_back(std::get<effect::Transmit>(effect).address);
        }
      }
    }
  }

  void replace_machine_30_with_200() {
    PodView view = view_of({200, 31, 32});
    view.number = ViewNumber{1};
    store_.apply({.put = {{directory_.view_key(Pod{10}), encode(view).header}}});
  }

  MemoryStore store_;
  Context context_{{.shape = {{kPods, 3}}, .machines = 3 * kPods}, machine(7), Time{}, heap()};
  Directory& directory_ = context_.directory;
  int round_trips_ = 0;
  std::vector<std::string> listed_;
  std::vector<std::string> sent_to_;
};

template <std::size_t kHostNumber>
class Dealt : public Lookups {
 protected:
  Dealt() : Lookups(kHostNumber) {}
};
using SeatedAsDealt = Dealt<42>;
using SeatedElsewhere = Dealt<43>;

TEST_F(SeatedAsDealt, OneRoundTripBringsAllThatAMachineNeedsForItsSeat) {
  EXPECT_EQ(round_trips_, 1);
  EXPECT_EQ(directory_.appointment(), Pod{2});
  for (const Pod pod : surroundings(Pod{2}, context_.settings.shape))
    EXPECT_TRUE(directory_.knows(pod));
  // Its own pod, the two beside it, and its children in the tree. The plan has its parent.
  EXPECT_THAT(listed_, testing::UnorderedElementsAreArray(
                           {"pod/2/", "pod/1/", "pod/3/", "pod/17/", "pod/18/", "pod/19/",
                            "pod/20/", "pod/21/", "pod/22/", "pod/23/", "pod/24/"}));
}

TEST_F(SeatedElsewhere, AMachineFindsItsPodInTheRoll) {
  EXPECT_EQ(directory_.appointment(), Pod{2});
}

TEST_F(Lookups, AMachineFindsItsPodAndReadsNoOther) {
  EXPECT_EQ(directory_.appointment(), Pod{2});
  EXPECT_THAT(listed_, ElementsAre(keys::roll(machine(7).id, kPods)));
  directory_.hear_of(Pod{10}, ViewNumber{1});
  settle();
  EXPECT_THAT(listed_, IsEmpty());
}

TEST_F(Lookups, LettersWaitForTheViewAndForOneThatIsRumoured) {
  directory_.send(Seat{30}, Pulse{}, Lane::kStep);
  settle();
  EXPECT_THAT(sent_to_, ElementsAre("m30:7400"));

  replace_machine_30_with_200();
  directory_.hear_of(Pod{10}, ViewNumber{1});
  directory_.send(Seat{30}, Pulse{}, Lane::kStep);
  settle();
  EXPECT_THAT(listed_, ElementsAre("pod/10/view"));
  EXPECT_THAT(sent_to_, ElementsAre("m200:7400"));
}

TEST_F(Lookups, AMachineThatDoesNotAnswerHasItsPodLookedUp) {
  directory_.ask(Seat{30}, Pulse{});
  settle();
  replace_machine_30_with_200();
  context_.now += 1s;
  directory_.ask(Seat{30}, Pulse{});
  settle();
  EXPECT_EQ(context_.roster->occupant(Seat{30}).name, "m200");
}

TEST_F(Lookups, AReadThatNeitherHolderAnswersHasTheirPodLookedUp) {
  directory_.knows(Pod{10});
  settle();
  replace_machine_30_with_200();
  Reads reads(context_);
  reads.begin(Rank{7}, {{{.owner = Rank{30}}}});
  for (const char* occupant : {"m30", "m200"}) {
    context_.now += kHeartbeat;
    reads.chase();
    settle();
    EXPECT_EQ(context_.roster->occupant(Seat{30}).name, occupant);
  }
}

TEST_F(Lookups, AProposerLearnsOfItsViewAlthoughTheAnswerWasLost) {
  directory_.knows(Pod{2});
  settle();
  ViewChanger view_changer(context_, Pod{2});
  view_changer.propose({}, directory_.origin(Pod{2}));
  store_.apply(std::get<effect::Transact>(std::exchange(context_.effects, {}).at(0)).transaction);
  context_.now += 1s;
  view_changer.follow_up();
  settle();
  EXPECT_EQ(context_.roster->view(Pod{2}).number, ViewNumber{1});
}

TEST_F(Lookups, PodsThatCrashTogetherEachGetASpareAtTheFirstTry) {
  directory_.knows_all();
  settle();
  std::vector<ViewChanger> view_changers;
  for (int pod = 0; pod < 12; ++pod) {
    const Member spare = machine(200 + pod);
    store_.apply({.put = {{keys::spare(spare.id), encode(spare).header}}});
    context_.post.accept({spare, context_.self.id});
    view_changers.emplace_back(context_, static_cast<Pod>(pod));
  }
  const auto list_spares = [&](ViewChanger& view_changer) {
    view_changer.scout(0s);
    const auto prefix = std::get<effect::ListStore>(context_.effects.at(0)).prefix;
    view_changer.receive({prefix, store_.list(prefix)});
    context_.effects.clear();
  };
  const auto propose = [&](int pod) {
    view_changers[pod].propose({.evicted = {machine(3 * pod)}}, {{}, {std::vector<Progress>(2)}});
    return std::get<effect::Transact>(std::exchange(context_.effects, {}).back()).transaction;
  };
  std::ranges::for_each(view_changers, list_spares);
  // In each pair, the second proposes before it can know of the first.
  for (int pod = 0; pod < 12; pod += 2) {
    list_spares(view_changers[pod]);
    list_spares(view_changers[pod + 1]);
    for (const Transaction& proposal : {propose(pod), propose(pod + 1)}) store_.apply(proposal);
  }
  EXPECT_THAT(store_.list(keys::kSpares), IsEmpty());
}

TEST_F(Lookups, ManyPodsTakeOneListingAfterItsOwn) {
  EXPECT_FALSE(directory_.knows_all());
  settle();
  EXPECT_THAT(listed_, ElementsAre(keys::pod(Pod{2}), keys::kPods));
  EXPECT_TRUE(directory_.knows_all());
}

TEST_F(Lookups, AStoreThatNeverAnswersHaltsTheJob) {
  directory_.send(Seat{30}, Pulse{}, Lane::kStep);
  directory_.think();
  EXPECT_FALSE(context_.verdict);
  context_.now += context_.settings.cut_off + 1s;
  directory_.think();
  EXPECT_EQ(context_.verdict.value().reason, "m7 could not reach the control store");
}

TEST(PodTree, ABranchIsConcernedWithItsNeighboursAndItsGroups) {
  const Shape shape = Shape::parse("25x4x3");
  const auto concerns = [&](std::size_t branch) {
    std::vector<std::size_t> pods;
    for (const Pod pod : concerns_of_branch(static_cast<Pod>(branch), shape)) {
      pods.push_back(index(pod));
    }
    return pods;
  };
  EXPECT_THAT(concerns(99), ElementsAre(0, 12, 96, 97, 98, 99));
  EXPECT_THAT(concerns(12), ElementsAre(0, 1, 11, 12, 13, 14, 15, 96, 97, 98, 99));
  EXPECT_EQ(concerns(0).size(), shape.pod_count());
}

}  // namespace
}  // namespace polder
