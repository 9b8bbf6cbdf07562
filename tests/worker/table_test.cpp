// Plays both sides of a table on one thread.
#include <gmock/gmock.h>

#include "protocol/rounds/table_agent_side.hpp"
#include "worker/connection/agent_connection.hpp"

namespace polder {
namespace {

struct WouldSleep {};

class SleeplessTable : public Table {
 public:
  using Table::Table;
  void await(Counter&, const Condition&) override { throw WouldSleep{}; }
  void wake(Counter&) override {}
  void ring() override { ++rings; }

  int rings = 0;
};

// Ranks 0 and 1 of a pod of three.
class SeatTable : public testing::Test {
 protected:
  std::span<std::byte> lay() {
    Table::lay(memory, {Rank{0}, 2});
    return memory;
  }

  // The same text to each of the other two.
  void post(std::size_t rank, const std::string& text, std::string_view claim = "stepping") {
    Position next = positions.at(rank);
    next.levels[0].sent = next.levels[0].sent + 1;
    const std::array peers{static_cast<Rank>(1 - rank), Rank{2}};
    RoundBuffer round_buffer =
        places.at(rank).begin(next, 4 * RoundBuffer::room_for(text.size() + claim.size()));
    round_buffer.add(Label::kClaim, bytes_in(claim));
    round_buffer.add(Label::kSources, std::as_bytes(std::span(peers)));
    for (const Rank peer : peers) round_buffer.add(label_of(peer), bytes_in(text));
    places.at(rank).post(round_buffer);
    positions.at(rank) = next;
  }

  std::string parcel(std::size_t rank, Rank source) {
    worker::TableWorkerSide& place = places.at(rank);
    const auto part =
        table.ranks().contains(source) ? place.part_of(source, "stepping") : std::nullopt;
    const auto bytes = part ? part->find(label_of(static_cast<Rank>(rank)))
                            : place.delivery().find(label_of(source));
    return std::string(chars_in(bytes.value()));
  }

  void deliver(const std::string& text) {
    agent_side.collect();
    for (const Rank rank : table.ranks()) {
      const Parcel parcel{Rank{2}, rank, to_blob(bytes_in(text))};
      EXPECT_TRUE(agent_side.carry(rank, to_worker::Deliver{.parcels = {parcel}}));
    }
  }

  alignas(64) std::array<std::byte, 65536> memory{};
  SleeplessTable table{lay()};
  Shape shape{{3}};
  std::vector<FromWorker> heard;
  TableAgentSide agent_side{table, shape, heap(), [this](Rank, FromWorker message) {
                              heard.push_back(std::move(message));
                            }};
  Duration waiting{};
  std::array<worker::TableWorkerSide, 2> places{
      {{table, shape, Rank{0}, false, waiting}, {table, shape, Rank{1}, false, waiting}}};
  std::vector<Position> positions{2, Position{{Progress{}}}};
};

TEST_F(SeatTable, MatesNeedNoAgentAndTheLastOneRings) {
  post(0, "from 0");
  EXPECT_EQ(table.rings, 0);
  EXPECT_THROW(parcel(0, Rank{1}), WouldSleep);
  post(1, "from 1");
  EXPECT_EQ(table.rings, 1);
  EXPECT_EQ(parcel(0, Rank{1}), "from 1");
  EXPECT_THROW(parcel(0, Rank{2}), WouldSleep);

  deliver("from 2");
  EXPECT_EQ(parcel(0, Rank{2}), "from 2");
  const auto& part = std::get<from_worker::Send>(heard.at(0));
  EXPECT_EQ(part.followers, 1);
  EXPECT_THAT(part.sources.value(), testing::ElementsAre(Rank{2}, Rank{2}));
  ASSERT_EQ(part.parcels.size(), 2);
  EXPECT_EQ(chars_in(to_bytes(part.parcels[0].body)), "from 0");
  EXPECT_EQ(chars_in(to_bytes(part.parcels[1].body)), "from 1");
}

TEST_F(SeatTable, ALineCancelsAnOrderThatCameWhileItWasTaken) {
  struct : Port {
    Table* table() override { return shared; }
    void send(FromWorker) override {}
    ToWorker receive() override { return inbox.at(received++); }
    std::shared_ptr<Buffer> allocate(std::size_t size) override { return heap().allocate(size); }

    Table* shared = nullptr;
    std::vector<ToWorker> inbox{to_worker::Start{Shape::parse("1x3")}};
    std::size_t received = 0;
  } port;
  port.shared = &table;
  worker::AgentConnection agent(port);
  const SavePoint pod_save{Level{1}, Superstep{5}};
  agent_side.carry(Rank{0}, port.inbox.emplace_back(to_worker::SaveAt{pod_save, true}));
  agent.note_saved({kJobLevel, Superstep{1}});
  EXPECT_FALSE(agent.take_save_order(pod_save));
}

TEST_F(SeatTable, AParcelUnderAnotherClaimIsNotOpened) {
  post(0, "");
  post(1, "", "finishing");
  EXPECT_THROW(parcel(0, Rank{1}), WouldSleep);
}

TEST_F(SeatTable, PartsUnderDifferentClaimsAreNotJoined) {
  post(0, "");
  post(1, "", "finishing");
  agent_side.collect();
  ASSERT_EQ(heard.size(), 2);
  EXPECT_EQ(std::get<from_worker::Send>(heard[1]).tally.claim.doing, "finishing");
}

TEST_F(SeatTable, ATurnIsCollectedWholeUnlessAWorkerIsSlowOrUsesItsLine) {
  post(0, "");
  EXPECT_FALSE(agent_side.is_due());
  post(1, "");
  EXPECT_TRUE(agent_side.is_due());
  deliver("");

  post(0, "");
  agent_side.tell_lead();
  EXPECT_FALSE(agent_side.is_due());
  agent_side.tell_lead();
  EXPECT_TRUE(agent_side.is_due());
  post(1, "");
  deliver("");

  EXPECT_FALSE(agent_side.is_due());
  agent_side.note(Rank{1}, from_worker::Send{});
  EXPECT_TRUE(agent_side.is_due());
}

TEST_F(SeatTable, ALeadIsBoundedAndOverwritesNoBuffer) {
  for (std::size_t turn = 1; turn <= Table::kRoundBuffers; ++turn)
    post(0, std::string(40 * turn, 'x'));
  agent_side.tell_lead();
  EXPECT_EQ(std::get<from_worker::Ahead>(heard.at(0)).position, positions[0]);
  post(1, "");
  deliver("");
  EXPECT_THROW(post(0, "too far"), WouldSleep);
  EXPECT_EQ(parcel(1, Rank{0}), std::string(40, 'x'));
}

TEST_F(SeatTable, NobodyLeadsInTheTurnAfterASave) {
  places[0].note_saved();
  for (const std::size_t rank : {0, 1}) post(rank, "");
  EXPECT_THROW(places[0].end_turn(), WouldSleep);
  deliver("");
  EXPECT_NO_THROW(places[0].end_turn());
  post(0, "");
  EXPECT_NO_THROW(places[0].end_turn());
}

TEST_F(SeatTable, AnAgentThatIsBehindNeedsNoRing) {
  for (const std::size_t rank : {0, 1, 0, 1}) post(rank, "");
  EXPECT_EQ(table.rings, 1);
  deliver("");
  ASSERT_EQ(heard.size(), 1);
  EXPECT_EQ(std::get<from_worker::Send>(heard[0]).followers, 1);
  EXPECT_TRUE(agent_side.is_behind());
  deliver("");
  EXPECT_FALSE(agent_side.is_behind());
}

TEST_F(SeatTable, TheAgentKnowsWhenAllWaitForIt) {
  for (const std::size_t rank : {0, 1}) post(rank, "");
  agent_side.collect();
  EXPECT_THROW(parcel(0, Rank{2}), WouldSleep);
  EXPECT_FALSE(agent_side.keeps_all_waiting());
  EXPECT_THROW(parcel(1, Rank{2}), WouldSleep);
  EXPECT_TRUE(agent_side.keeps_all_waiting());
  deliver("");
  EXPECT_FALSE(agent_side.keeps_all_waiting());  // though they have yet to wake
}

TEST_F(SeatTable, ABufferDoesNotOvertakeASave) {
  places[0].catch_up();
  post(0, "");
  agent_side.collect();
  EXPECT_TRUE(heard.empty());
  agent_side.note(Rank{0}, from_worker::Saved{});
  agent_side.collect();
  EXPECT_EQ(heard.size(), 1);
}

TEST_F(SeatTable, AStrayWriteFailsTheJob) {
  post(0, "");
  std::ranges::fill(std::span(memory).subspan(table.desk(Rank{0}).round_buffers[1]),
                    std::byte{0x7f});
  agent_side.collect();
  EXPECT_THAT(std::get<from_worker::Fail>(heard.at(0)).message, testing::HasSubstr("rank 0"));
}

TEST_F(SeatTable, AMateThatStandsAsideLeavesItsParcelToTheAgent) {
  post(0, "");
  places[1].catch_up();
  agent_side.note(Rank{1}, from_worker::Send{});
  places[1].stand_aside(positions[0]);
  EXPECT_EQ(table.rings, 1);
  EXPECT_FALSE(places[0].part_of(Rank{1}, "stepping"));
  EXPECT_EQ(parcel(1, Rank{0}), "");
  agent_side.collect();
  ASSERT_EQ(heard.size(), 1);
  EXPECT_EQ(std::get<from_worker::Send>(heard[0]).followers, 0);
}

TEST_F(SeatTable, ALargeDeliveryTakesTheLine) {
  for (const std::size_t rank : {0, 1}) post(rank, "");
  agent_side.collect();
  const Blob large = to_blob(std::vector<std::byte>(RoundBuffer::kMostBytes));
  for (const Rank rank : table.ranks()) {
    EXPECT_FALSE(agent_side.carry(rank, to_worker::Deliver{.parcels = {{Rank{2}, rank, large}}}));
  }
  EXPECT_TRUE(places[0].delivery().find(Label::kAside));
}

}  // namespace
}  // namespace polder
