// The root's decisions, against pods that are played by script.
#include "protocol/leaders/job_leader.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "protocol/leaders/member_reports.hpp"
#include "protocol/membership/departure.hpp"
#include "protocol/membership/view_changer.hpp"

namespace polder {
namespace {

class Root : public testing::Test {
 protected:
  Root() {
    context_.plan = {.views = {view_of({0, 1, 2})}, .origins = {save_at(kJobLevel, 0)}};
    context_.directory.begin(*context_.plan);
    summaries_.emplace(context_, Pod{0}).take_the_lead();
    leader_.emplace(context_, *summaries_);
  }

  void spend(Duration time, std::uint64_t superstep) {
    Position position = save_at(kJobLevel, superstep).position;
    if (has_rounds_) position[kJobLevel].sent = position[kJobLevel].passed = Round{superstep};
    for (const Time end = context_.now + time; context_.now < end; context_.now += kHeartbeat) {
      Summary summary = summaries_->own();
      summary.standing.recovering = is_recovering_;
      summary.spread = {position, position};
      summaries_->publish(summary);
      leader_->think(position[kJobLevel]);
    }
  }

  Context context_{{.shape = Shape::parse("1x3"), .machines = 3}, machine(0), Time() + 1h, heap()};
  JobDecisions& decisions_ = context_.decisions;
  std::optional<PodSummaries> summaries_;
  std::optional<JobLeader> leader_;
  bool is_recovering_ = false;
  bool has_rounds_ = false;  // one in each superstep
};

TEST_F(Root, TakesAJobSaveInTimeWhenSuperstepsHaveBecomeLong) {
  spend(200ms, 0);
  spend(59s, 1);
  EXPECT_EQ(decisions_.storing, Superstep{2});
  EXPECT_EQ(decisions_.next_line.superstep, Superstep{2});
}

TEST_F(Root, SettlesAStopForNoLineBeforeTheOneThatWorkersMayHaveReached) {
  is_recovering_ = true;
  decisions_.merge({.next_line = {1, Superstep{4}}, .storing = Superstep{1}, .stopping = true});
  spend(kHeartbeat, 1);
  for (const Superstep line : {Superstep{3}, Superstep{4}}) {
    EXPECT_FALSE(context_.verdict);
    decisions_.merge({.next_line = {index(line), line},
                      .committed = line,
                      .job_save = line,
                      .secured = line,
                      .saved = line,
                      .recorded = line});
    spend(kHeartbeat, index(line));
  }
  EXPECT_TRUE(context_.verdict);
}

TEST_F(Root, StopsOnlyOnceARollbackIsMadeGoodAlsoBehindWhatAnEarlierRunHasPrinted) {
  has_rounds_ = true;
  decisions_.printed = context_.plan->printed = Round{250};
  spend(kHeartbeat, 130);
  decisions_.stopping = true;
  const auto stops_at = [&](std::uint64_t superstep) {
    spend(kHeartbeat, superstep);
    const Superstep line{superstep + 1};
    decisions_.merge({.next_line = {decisions_.next_line.serial + 1, line},
                      .committed = line,
                      .job_save = line,
                      .secured = line,
                      .saved = line,
                      .recorded = line});
    spend(kHeartbeat, superstep + 1);
    return context_.verdict.has_value();
  };
  EXPECT_FALSE(stops_at(15));
  EXPECT_TRUE(stops_at(130));
}

TEST_F(Root, KeepsADrainedMachineWhileAMemberGoesByAnOldViewOfANeighbour) {
  const std::vector<Member> machines = view_of({0, 1, 2}).seats;
  MemberReports reports(context_, machines);
  decisions_.is_origin_placed = true;
  const auto report = [&](int from, std::uint64_t placement) {
    reports.receive(machine(from).id, {{.condition = {.placement = placement}, .has_files = true}});
  };
  for (const int from : {0, 1, 2}) report(from, from == 1 ? 2 : 3);
  EXPECT_FALSE(needs_no_former_member(decisions_, {.copies_whole = true}, reports));
  report(1, 3);
  EXPECT_TRUE(needs_no_former_member(decisions_, {.copies_whole = true}, reports));
}

TEST(NextView, LeavesALastMachineItsSeatsIfNobodyCanTakeThem) {
  EXPECT_EQ(names(next_view(view_of({0, 0, 0}), {.drained = machine(0)}, {}, false).seats),
            "m0 m0 m0");
}

}  // namespace
}  // namespace polder
