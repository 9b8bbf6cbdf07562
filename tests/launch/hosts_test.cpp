#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cli/remote/fleet.hpp"
#include "model/errors.hpp"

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
  for (const char* line : {"-v", "a b", "a;b", "$HOME", "a slots=", "a slots=-1", "a,b", "@a"}) {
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

TEST(Fleet, WarnsOfAHostWithTooFewSlots) {
  EXPECT_THAT(describe(deal_out(parse("a:4\nb:2\nc\n"), {.shape = "12"})),
              HasSubstr("b has 2 slots for 4 workers"));
}

}  // namespace
}  // namespace polder::remote
