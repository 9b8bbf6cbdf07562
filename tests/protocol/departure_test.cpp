#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "protocol/leaders/pod_leader.hpp"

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

}  // namespace
}  // namespace polder
