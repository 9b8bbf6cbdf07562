// What the same command does with a job whose first voters have not all recorded it.
#include <gmock/gmock.h>

#include "fixtures.hpp"
#include "protocol/lifecycle/planner.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

// The job began on m0 to m5.
class FirstMoment : public testing::Test {
 protected:
  std::variant<KeepWaiting, Plan, Ending> draw(const std::vector<Volunteer>& disks) const {
    return draw_up_plan(settings_, disks, 61s, 8);
  }
  static std::vector<Volunteer> blank(std::initializer_list<int> numbers) {
    std::vector<Volunteer> disks;
    for (const int number : numbers) disks.push_back({.member = machine(number)});
    return disks;
  }
  void record(Volunteer& disk, MachineId id) const {
    disk.record = {.job = first_.job,
                   .run = first_.run,
                   .seat_count = 6,
                   .first_seat_count = 6,
                   .voters = first_.voters,
                   .ids = {id}};
  }
  bool is_refused(const std::vector<Volunteer>& disks) const {
    const auto drawn = draw(disks);
    const auto* ending = std::get_if<Ending>(&drawn);
    return ending != nullptr && ending->reason.ends_with("--without-majority");
  }

 private:
  const Settings settings_{.shape = Shape::parse("2x3"), .machines = 6};
  const Plan first_ = std::get<Plan>(draw(blank({0, 1, 2, 3, 4, 5})));
};

TEST_F(FirstMoment, APowerCutLetsTheSameHostsBeginAgain) {
  std::vector<Volunteer> disks = blank({0, 1, 2, 3, 6, 7});
  record(disks[0], machine(0).id);
  EXPECT_TRUE(std::holds_alternative<Plan>(draw(disks)));
}

TEST_F(FirstMoment, SparesMakeUpNoMajorityOnTheSmallerSideOfACut) {
  std::vector<Volunteer> disks = blank({0, 1, 2, 6, 7, 8});
  for (Volunteer& disk : disks) {
    record(disk, disk.member.id);
    EXPECT_TRUE(is_refused(disks)) << disk.member.name;
  }
}

TEST_F(FirstMoment, AVoterThatCameBackAsASpareCounts) {
  std::vector<Volunteer> disks = blank({0, 1, 2, 3, 6, 7});
  record(disks[3], machine(9).id);
  EXPECT_TRUE(std::holds_alternative<Plan>(draw(disks)));
}

}  // namespace
}  // namespace polder
