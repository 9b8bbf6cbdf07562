#include "protocol/lifecycle/first_views.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "fixtures.hpp"
#include "protocol/membership/roster.hpp"

namespace polder {
namespace {

// A fleet whose agents are dealt to its hosts in turn, or in runs.
std::vector<Volunteer> fleet_of(std::size_t agents, std::size_t hosts, bool is_in_runs) {
  std::vector<Volunteer> fleet;
  for (std::size_t number = 0; number < agents; ++number) {
    const std::size_t host = is_in_runs ? number * hosts / agents : number % hosts;
    Volunteer& one = fleet.emplace_back();
    one.member = machine(static_cast<int>(number), fmt::format("h{}", host));
    one.host_number = number;
    one.founder = number % (is_in_runs ? agents / 3 + 1 : agents) < (is_in_runs ? 1 : 3);
  }
  return fleet;
}

TEST(FirstViews, GiveNoHostTwoOfficesAndKeepersHostsNone) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 40; ++trial) {
    const auto pods = static_cast<std::uint32_t>(2 + random() % 15);
    const Settings settings{.shape = {{pods, 64}}, .machines = 64 * pods};
    const std::size_t hosts = 8 * pods + 3 + random() % 100;
    std::vector<Volunteer> fleet = fleet_of(settings.machines, hosts, trial % 2 == 1);
    std::ranges::shuffle(fleet, random);
    const std::vector<PodView> views = seat_machines(settings, fleet, {});

    std::vector<Member> officers = Roster({settings.shape, settings.machines}, views).keepers();
    std::set<MachineId> seated;
    for (const PodView& view : views) {
      std::copy_n(machines_by_office(view).begin(), 4, std::back_inserter(officers));
      for (const Member& member : view.seats) seated.insert(member.id);
    }
    EXPECT_EQ(count_domains(officers), 3 + 4 * pods) << pods << " pods on " << hosts;
    EXPECT_EQ(seated.size(), settings.machines);
  }
}

// On 456 hosts, places 0 and 57 of a block share one.
TEST(FirstViews, LetEachPodBeLedByAnEnvoyThatItsBlockHasJoinedThrough) {
  const Settings settings{.shape = Shape::parse("64x64"), .machines = 4096};
  std::vector<Volunteer> fleet = fleet_of(4096, 456, false);
  std::ranges::reverse(fleet);
  for (int pod = 0; const PodView& view : seat_machines(settings, fleet, {})) {
    EXPECT_EQ(leader_of(view).name, machine(pod < 3 ? pod + 64 : pod).name);
    ++pod;
  }
}

}  // namespace
}  // namespace polder
