// Plays a table on threads, with real futexes. The agent here has no timer, so a lost ring or
// wake-up stops the test, and a round buffer that is reused too soon shows in a parcel.
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <thread>

#include "os/ipc/shared_table.hpp"
#include "protocol/rounds/table_agent_side.hpp"
#include "worker/connection/table_worker_side.hpp"

namespace polder {
namespace {

// Each rank reads the next. So only the seat's last waits for the agent, and the others lead it.
constexpr Range<Rank> kSeat{Rank{0}, 12};
constexpr Rank kElsewhere{12};
constexpr std::uint64_t kTurns = 3000;
constexpr int kPatienceMilliseconds = 60'000;

// Sizes vary, so that rooms move.
std::string parcel_of(Rank from, std::uint64_t turn) {
  return fmt::format("{}{:{}}", index(from), turn, 1 + turn * 7919 % (turn + 1));
}

void work(Table& table, Rank rank) {
  Duration waiting{};
  worker::TableWorkerSide place(table, Shape{{kSeat.count + 1}}, rank, false, waiting);
  const Rank reader = rank == kSeat.first ? kElsewhere : static_cast<Rank>(index(rank) - 1);
  for (std::uint64_t turn = 1; turn <= kTurns; ++turn) {
    const std::string parcel = parcel_of(rank, turn);
    RoundBuffer round_buffer = place.begin(
        {{Progress{Round{turn}}}}, RoundBuffer::room_for(0) + RoundBuffer::room_for(parcel.size()));
    round_buffer.add(Label::kClaim, 0);
    round_buffer.add(label_of(reader), bytes_in(parcel));
    place.post(round_buffer);
    const auto read = rank + 1 == kElsewhere
                          ? place.delivery().find(label_of(kElsewhere))
                          : place.part_of(rank + 1, "").value().find(label_of(rank));
    EXPECT_EQ(chars_in(read.value()), parcel_of(rank + 1, turn));
  }
}

void await_ring(const SharedTable& table) {
  pollfd bell{.fd = table.bell(), .events = POLLIN};
  POLDER_ASSERT(::poll(&bell, 1, kPatienceMilliseconds) == 1);  // the threads cannot be joined
  eventfd_t rings = 0;
  ::eventfd_read(table.bell(), &rings);
}

TEST(TableOnThreads, LosesNoWakeUpAndReusesNoBufferTooSoon) {
  const auto table = SharedTable::create(kSeat);
  const Shape shape{{kSeat.count + 1}};
  std::map<Rank, from_worker::Send> parts;
  TableAgentSide agent_side(*table, shape, heap(), [&](Rank rank, FromWorker message) {
    const auto& part = std::get<from_worker::Send>(message);
    for (const Rank sender : Range<Rank>{rank, 1 + part.followers}) parts[sender] = part;
  });
  std::vector<std::jthread> workers;
  for (const Rank rank : kSeat) workers.emplace_back([&, rank] { work(*table, rank); });

  for (std::uint64_t turn = 1; turn <= kTurns; ++turn) {
    for (parts.clear(); parts.size() < kSeat.count; agent_side.collect()) {
      if (!agent_side.is_behind()) await_ring(*table);
    }
    const Blob& sent = parts.at(kSeat.first).parcels.at(0).body;
    EXPECT_EQ(chars_in(to_bytes(sent)), parcel_of(kSeat.first, turn));
    for (const Rank rank : kSeat) {
      EXPECT_EQ(parts.at(rank).position[kJobLevel].sent, Round{turn});
      to_worker::Deliver delivery;
      if (rank + 1 == kElsewhere) {
        delivery.parcels = {{kElsewhere, rank, to_blob(bytes_in(parcel_of(kElsewhere, turn)))}};
      }
      EXPECT_TRUE(agent_side.carry(rank, delivery));
    }
  }
}

// Now and then each worker needs the agent, which is otherwise rung only every few turns.
void serve_oneself(Table& table, Rank rank) {
  Duration waiting{};
  worker::TableWorkerSide place(table, Shape{{kSeat.count}}, rank, false, waiting);
  for (std::uint64_t turn = 1; turn <= kTurns; ++turn) {
    const std::string claim = parcel_of(Rank{}, turn);
    RoundBuffer round_buffer =
        place.begin({{Progress{Round{turn}}}}, RoundBuffer::room_for(claim.size()));
    round_buffer.add(Label::kClaim, bytes_in(claim));
    place.post(round_buffer);
    if (turn % (29 + index(rank)) == 0 || turn == kTurns) place.delivery();
    place.await_all_parts();
    for (const Rank mate : kSeat) EXPECT_TRUE(place.part_of(mate, claim));
  }
}

TEST(TableOnThreads, ThatServesItselfLosesNoRing) {
  const auto table = SharedTable::create(kSeat);
  const Shape shape{{kSeat.count}};
  std::size_t heard = 0;
  TableAgentSide agent_side(*table, shape, heap(), [&](Rank, const FromWorker& message) {
    heard += 1 + std::get<from_worker::Send>(message).followers;
  });
  std::vector<std::jthread> workers;
  for (const Rank rank : kSeat) workers.emplace_back([&, rank] { serve_oneself(*table, rank); });

  for (std::uint64_t turn = 1; turn <= kTurns; ++turn) {
    for (; heard < turn * kSeat.count; agent_side.collect()) {
      if (!agent_side.is_behind()) await_ring(*table);
    }
    for (const Rank rank : kSeat)
      EXPECT_TRUE(agent_side.carry(rank, to_worker::Deliver{.total = Tally{}}));
  }
}

}  // namespace
}  // namespace polder
