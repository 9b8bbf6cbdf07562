#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/leaders/pod_leader.hpp"
#include "protocol/membership/view_changer.hpp"

namespace polder {
namespace {

// As the leader of pod 1, which has all its files. Pod 0 shares the job save's copies with it.
class Neighbour : public testing::Test {
 protected:
  Neighbour() {
    Plan plan{.views = {view_of({0, 1, 2}), view_of({3, 4, 5})}, .origins = {start_, start_}};
    context_.directory.begin(plan);
    context_.plan = plan;
    context_.decisions.job_save = context_.decisions.committed = start_.point.superstep;
    context_.decisions.is_origin_placed = true;
    summaries_.emplace(context_, Pod{1});
    leader_.emplace(context_, *summaries_, Pod{1});
    const std::vector<Round> rounds(2);
    for (const int member : {3, 4, 5}) {
      const Report::Standing standing{.running = true,
                                      .images = {{static_cast<Seat>(member), start_},
                                                 {static_cast<Seat>(3 + (member + 2) % 3), start_}},
                                      .has_handed_on = true,
                                      .base = start_,
                                      .has_files = true};
      leader_->receive(machine(member).id,
                       {standing, Spread{start_.position, start_.position}, rounds, rounds});
    }
  }

  void change_pod_0(PodView view) {
    view.number = ViewNumber{1};
    context_.roster->install(Pod{0}, std::move(view));
  }

  void hear_of_pod_0(std::uint32_t view, bool files_whole) {
    summaries_->learn(std::vector<Summary>{
        {.edition = {ViewNumber{view}, ++edition_},
         .standing = {.base = start_, .condition = {.files_whole = files_whole}},
         .spread = {start_.position, start_.position},
         .reach = start_.position,
         .floors = std::vector<Round>(2)}});
  }

  bool releases_former_members() {
    leader_->think();
    return leader_->is_settled();
  }

  const Save start_ = save_at(kJobLevel, 13);
  Context context_{{.shape = Shape::parse("2x3"), .machines = 6}, machine(3), Time(), heap()};
  std::optional<PodSummaries> summaries_;
  std::optional<PodLeader> leader_;
  std::uint64_t edition_ = 0;
};

TEST_F(Neighbour, KeepsADrainedMachineUntilItHasItsFilesAgain) {
  hear_of_pod_0(0, true);
  EXPECT_TRUE(releases_former_members());
  change_pod_0(view_of({1, 1, 2}));
  EXPECT_FALSE(releases_former_members());
  hear_of_pod_0(1, false);
  EXPECT_FALSE(releases_former_members());
  hear_of_pod_0(1, true);
  EXPECT_TRUE(releases_former_members());
}

TEST_F(Neighbour, KeepsNobodyWhileItWaitsForASpare) {
  change_pod_0(view_of({1, 1, 1}));
  hear_of_pod_0(1, false);
  EXPECT_TRUE(releases_former_members());
}

// Machine 3 was drained, and then machine 4. The pod has released both.
class ReleasedMachines : public testing::Test {
 protected:
  ReleasedMachines() {
    PodView view = view_of({0, 1, 2});
    view.evicted = {machine(3)};
    view.leaving = machine(4);
    context_.plan = {.views = {view}, .origins = {start_}};
    context_.directory.begin(*context_.plan);
  }

  std::string kept_by_the_next_view(const std::vector<MachineId>& voters) {
    context_.decisions.voters.former = voters;
    ViewChanger view_changer(context_, Pod{0});
    view_changer.release_former_members();
    view_changer.propose({}, start_);
    const Transaction& proposal = std::get<effect::Transact>(context_.effects.back()).transaction;
    return names(
        former_members(decode<PodView>(proposal.put.at(context_.directory.view_key(Pod{0})))));
  }

  const Save start_ = save_at(kJobLevel, 0);
  Context context_{{.shape = Shape::parse("1x3"), .machines = 3}, machine(0), Time(), heap()};
};

TEST_F(ReleasedMachines, StayInTheViewWhileTheyVote) {
  EXPECT_EQ(kept_by_the_next_view({machine(3).id, machine(4).id}), "m3 m4");
  EXPECT_EQ(kept_by_the_next_view({machine(3).id}), "m3");
  EXPECT_EQ(kept_by_the_next_view({machine(4).id}), "m4");
  EXPECT_EQ(kept_by_the_next_view({machine(0).id}), "");
}

TEST_F(ReleasedMachines, StayInTheViewWithAnInheritedVote) {
  context_.decisions.heirs.emplace(machine(9).id, machine(4).id);
  EXPECT_EQ(kept_by_the_next_view({machine(9).id}), "m4");
}

}  // namespace
}  // namespace polder
