#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "cli/remote/fleet.hpp"
#include "model/errors.hpp"
#include "protocol/lifecycle/first_views.hpp"
#include "protocol/membership/roster.hpp"

namespace polder::remote {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Host> parse(std::string_view text) { return parse_host_file(text, "hosts"); }

std::vector<Host> some_hosts(unsigned count) {
  std::vector<Host> hosts;
  for (unsigned number = 0; number < count; ++number) hosts.push_back({fmt::format("h{}", number)});
  return hosts;
}

TEST(HostFile, ReadsWhatMpiLaunchersDo) {
  const std::vector<Host> expected{
      {"a", "", 4}, {"b.lab", "ann", 8}, {"c", "", 2}, {"10.0.0.7"}, {"fd00::7"}};
  EXPECT_EQ(parse("\xEF\xBB\xBF# the lab\r\na\tslots=4 max_slots=9 # new\r\n\r\n"
                  "  ann@b.lab:8\nc\nc\nbroken slots=0\n10.0.0.7\nfd00::7"),
            expected);
}

TEST(HostFile, NamesTheLineOfAMistake) {
  for (const char* line : {"-v", "a b", "a;b", "$HOME", "a slots=", "a slots=-1", "a,b", "@a",
                           "a domain=", "a domain=x domain=y"}) {
    EXPECT_THAT([&] { parse(fmt::format("ok\n{}\n", line)); },
                ThrowsMessage<UsageError>(HasSubstr("hosts, line 2")))
        << line;
  }
  EXPECT_THROW(parse(std::string(1 << 20, 'a')), UsageError);
  EXPECT_THAT([] { parse("# none\n"); }, ThrowsMessage<UsageError>(HasSubstr("no host")));
  EXPECT_THAT([] { parse({"\xFF\xFEz\0", 4}); }, ThrowsMessage<UsageError>(HasSubstr("UTF-8")));
}

TEST(Fleet, HasOneAgentOnEachHostIfThatIsEnough) {
  const Fleet fleet = deal_out(some_hosts(8), {.shape = "2x12", .spares = 2});
  EXPECT_EQ(fleet.machines, 6);
  ASSERT_EQ(fleet.slots.size(), 8);
  EXPECT_EQ(fleet.slots.back().name, "h7");
}

TEST(Fleet, GivesEveryHostTheSameShareIfThereAreFew) {
  const Fleet fleet = deal_out(some_hosts(4), {.shape = "2x12"});
  ASSERT_EQ(fleet.machines, 8);
  EXPECT_EQ(fleet.slots[5].name, "h1/1");
  EXPECT_EQ(fleet.slots[5].workers_on_host, 6);
}

TEST(Fleet, RefusesWhatCannotBeProtectedOrPlaced) {
  EXPECT_THROW(deal_out(some_hosts(2), {.shape = "4"}), UsageError);
  EXPECT_THROW(deal_out(some_hosts(3), {.shape = "4", .spares = 9}), UsageError);
  EXPECT_THROW(deal_out(some_hosts(3), {.shape = "1000x3"}), UsageError);
  EXPECT_EQ(deal_out(some_hosts(2), {.shape = "4", .protect = "off"}).machines, 2);
  EXPECT_TRUE(deal_out(some_hosts(1), {.shape = "2x2"}).is_lone);
}

TEST(HostFile, GivesAHostOneDomain) {
  const std::vector<Host> hosts = parse("a domain=r1 slots=2\nb\nc\nc domain=eu-1a\n");
  EXPECT_EQ(hosts[0].domain() + hosts[1].domain() + hosts[2].domain(), "r1beu-1a");
  EXPECT_THAT([] { parse("a domain=r1\na domain=r2"); },
              ThrowsMessage<UsageError>(HasSubstr("line 2")));
}

// The planner is the judge of whether racks can protect a job.
bool is_protected_as_planned(const std::vector<Host>& hosts, const Shape& shape) {
  std::vector<Volunteer> volunteers;
  for (const Host& host : hosts) {
    Volunteer& one = volunteers.emplace_back();
    one.member = {MachineId{volunteers.size()}, host.name, host.name, host.domain()};
    one.founder = volunteers.size() <= kDomains;
    one.host_number = volunteers.size() - 1;
  }
  const Settings settings{.shape = shape, .machines = hosts.size()};
  return std::ranges::all_of(seat_machines(settings, volunteers, {}), [](const PodView& view) {
    return count_domains(view.seats) >= kDomains;
  });
}

TEST(Fleet, TakesJustThoseRacksThatThePlannerCanProtectEachPodWith) {
  std::mt19937 random(7);
  unsigned refusals = 0;
  for (unsigned trial = 0; trial < 1000; ++trial) {
    const unsigned pods = 1 + random() % 5;
    const unsigned size = 3 + random() % 5;
    const unsigned racks = 2 + random() % 6;
    std::vector<Host> hosts = some_hosts(pods * size);
    for (Host& host : hosts)
      host.rack = fmt::format("r{}", std::min(random() % racks, random() % 9));
    const RunOptions options{.shape = fmt::format("{}x{}", pods, size), .host_file = "hosts"};
    const Shape shape = Shape::parse(options.shape);
    try {
      std::vector<Host> dealt;
      for (const AgentSlot& slot : deal_out(hosts, options).slots) dealt.push_back(slot.host);
      ASSERT_TRUE(std::ranges::is_permutation(dealt, hosts)) << trial;
      ASSERT_EQ((std::set{dealt[0].rack, dealt[1].rack, dealt[2].rack}.size()), 3) << trial;
      ASSERT_TRUE(is_protected_as_planned(dealt, shape)) << trial;
    } catch (const UsageError&) {
      ++refusals;
      ASSERT_FALSE(is_protected_as_planned(hosts, shape)) << trial;
      ASSERT_TRUE(deal_out(hosts, {.shape = options.shape}).ignores_racks) << trial;  // as Slurm's
    }
  }
  EXPECT_GT(refusals, 100);
  EXPECT_LT(refusals, 900);
}

TEST(Fleet, WarnsOfAHostWithTooFewSlots) {
  EXPECT_THAT(describe(deal_out(parse("a:4\nb:2\nc\n"), {.shape = "12"})),
              HasSubstr("b has 2 slots for 4 workers"));
}

}  // namespace
}  // namespace polder::remote
