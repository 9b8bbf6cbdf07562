// The links that runs of earlier releases are given. tests/saves resumes their real files.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "agent/disk/migration/old_runs.hpp"
#include "protocol/lifecycle/ownership.hpp"

namespace polder {
namespace {

using nlohmann::json;

constexpr JobId kJob{7};

DiskRecord old_record(std::uint64_t run, std::uint64_t job_save,
                      const json& fields = json::object()) {
  DiskRecord record{.job = kJob, .run = run, .job_save = Superstep{job_save}};
  record.link = migration::link_of(record, fields);
  return record;
}

SaveFile line_of(std::uint64_t run, std::uint64_t superstep) {
  return {kJob,
          Seat{0},
          {{kJobLevel, Superstep{superstep}}, {{{.superstep = Superstep{superstep}}}}},
          run};
}

Past past_of(const std::vector<DiskRecord>& records) {
  std::vector<Volunteer> disks;
  for (const DiskRecord& record : records) disks.push_back({.record = record});
  return recall(disks);
}

TEST(OldRuns, ThatWereOnlyCountedFollowEachOther) {
  const Past past = past_of({old_record(1, 10), old_record(5, 40), old_record(3, 20)});
  EXPECT_EQ(past.fork, "");
  EXPECT_EQ(past.last.value().run, 5);
  for (const std::uint64_t run : {0, 2, 5}) EXPECT_TRUE(names_file(*past.last, line_of(run, 40)));
}

TEST(OldRuns, ThatListTheirAncestorsMayBeTwoHistories) {
  const std::uint64_t one = run_after(2, ~std::uint64_t{0});
  const std::uint64_t other = run_after(2, 0);
  const json fields{{"ancestors", {2}}};
  EXPECT_EQ(past_of({old_record(1, 10), old_record(one, 60, fields)}).fork, "");
  EXPECT_THAT(past_of({old_record(one, 60, fields), old_record(other, 36, fields)}).fork,
              testing::HasSubstr("2 histories"));
}

TEST(OldRuns, NameNoSaveThatAChangedRunWentOnWithout) {
  const std::uint64_t run = run_after(2, 0);
  for (const bool may_differ : {false, true}) {
    const json start{{"run", run}, {"superstep", 10}, {"may_differ", may_differ}};
    const DiskRecord record = old_record(run, 10, {{"ancestors", {2}}, {"starts", {start}}});
    EXPECT_TRUE(names_file(record, line_of(2, 10)));
    EXPECT_EQ(names_file(record, line_of(2, 20)), !may_differ);
  }
}

TEST(OldRuns, ThatWentBackAreNotAskedAgain) {
  const std::uint64_t run = run_after(2, 0);
  const json fields{{"ancestors", {2}}, {"went_back_in", run}};
  const Past past = past_of({old_record(2, 20), old_record(run, 10, fields)});
  EXPECT_EQ(past.fork, "");
  EXPECT_EQ(past.last.value().job_save, Superstep{10});
}

// The upgrade printed nothing, and 0.1.0 then went on with the disks that it had not reached.
TEST(OldRuns, GoOnPastAnUpgradeThatFailed) {
  const DiskRecord before = old_record(3, 10);
  const Save origin = line_of(0, 10).save;
  const Plan plan{.origins = {origin}, .superstep = before.job_save};
  const DiskRecord upgrade{.job = kJob,
                           .run = run_after(3, 0),
                           .job_save = before.job_save,
                           .link = link_after(before, past_of({before}).runs, plan)};
  const Past past = past_of({upgrade, old_record(4, 20)});
  EXPECT_EQ(past.fork, "");
  EXPECT_EQ(past.last.value().run, 4);
  EXPECT_TRUE(names_file(*past.last, line_of(0, 20)));
}

}  // namespace
}  // namespace polder
