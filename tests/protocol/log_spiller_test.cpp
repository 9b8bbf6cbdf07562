#include "protocol/rounds/log_spiller.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/rounds/seat_workers.hpp"

namespace polder {
namespace {

struct OnDisk : Buffer {
  using Buffer::Buffer;
  bool is_on_disk() const override { return true; }
};

Piece page() { return to_blob(std::vector(kPageBytes, std::byte{1})).front(); }

class LogSpillerTest : public testing::Test {
 protected:
  LogSpillerTest() {
    context_.roster.emplace(context_.seating, std::vector{view_of({0}), view_of({1})});
  }

  static Publication publication_of(Blob pages) {
    const Version version{.chain = {{.pages = std::move(pages)}}};
    return {{Rank{0}, {{SpaceId{0}, version}}}};
  }
  void publish(std::uint64_t round, Blob pages) {
    publication_store_.publish(Seat{0}, kJobLevel, Round{round}, publication_of(std::move(pages)));
  }
  void hand_on(std::uint64_t round, Blob pages) {
    publication_store_.mirror(Item::publication(Seat{0}, kJobLevel, Round{round}),
                              encode(publication_of(std::move(pages))), machine(1).id);
  }

  // Does what the agent would.
  void finish_spill() {
    input::Spilled spilled{Seat{0}, std::get<effect::Spill>(context_.effects.at(0)).pieces};
    context_.effects.clear();
    spilled.copies.assign(spilled.pieces.size(), std::make_shared<OnDisk>(disk_));
    publication_store_.replace_pieces(Replacer(spilled));
    log_spiller_.note_spilled(Seat{0});
  }

  bool make_room(std::uint64_t bytes) {
    return log_spiller_.make_room(Seat{0}, publication_store_.superseded_pieces(Seat{0}), bytes);
  }

  Context context_{{.shape = Shape::parse("2x1"), .machines = 2, .log_budget_bytes = kPageBytes},
                   machine(0),
                   {},
                   heap()};
  Copier copier_{context_};
  PublicationStore publication_store_{context_, copier_};
  LogSpiller log_spiller_{context_};
  std::array<std::byte, kPageBytes> disk_{};
};

TEST_F(LogSpillerTest, FreesTheOldestPiecesAndNoMoreThanItMust) {
  std::vector<std::weak_ptr<const Buffer>> changed;
  const Piece unchanged = page();
  for (std::uint64_t round = 1; round <= 4; ++round) {
    const Piece piece = page();
    changed.push_back(piece);
    publish(round, {unchanged, piece});
  }
  EXPECT_TRUE(make_room(3 * kPageBytes));
  EXPECT_FALSE(make_room(kPageBytes));
  EXPECT_FALSE(make_room(kPageBytes));
  ASSERT_EQ(context_.effects.size(), 1);

  finish_spill();
  EXPECT_TRUE(make_room(kPageBytes));
  EXPECT_TRUE(changed[0].expired() && changed[1].expired());
  EXPECT_FALSE(changed[2].expired() || changed[3].expired());
}

TEST_F(LogSpillerTest, AReplayBringsNothingBackIntoMemory) {
  publish(1, {page()});
  publish(2, {page()});
  EXPECT_FALSE(make_room(0));
  finish_spill();
  publish(1, {page()});
  EXPECT_TRUE(make_room(0));
}

TEST_F(LogSpillerTest, NorDoesACopyThatComesAfterTheReplay) {
  publish(1, {page()});
  publish(2, {page()});
  EXPECT_FALSE(make_room(0));
  finish_spill();
  hand_on(1, {page()});
  EXPECT_TRUE(make_room(0));
}

TEST_F(LogSpillerTest, NorDoesARollbackToASaveWithPublicationsThatWereTrimmedSince) {
  context_.plan.emplace();
  Orders orders{.limits = {{.floor = Round{3}}, {}}};
  SeatWorkers seat_workers(context_, publication_store_, log_spiller_, Seat{0});
  seat_workers.obey(orders);
  Image image{save_at(Level{1}, 5)};
  for (const std::uint64_t round : {1, 2, 3}) {
    image.publications[kJobLevel][Round{round}] = publication_of({page()});
  }
  seat_workers.start(std::move(image), orders);
  EXPECT_TRUE(make_room(0));
  EXPECT_TRUE(publication_store_.holds(Item::publication(Seat{0}, kJobLevel, Round{3})));
}

TEST_F(LogSpillerTest, PublicationsThatAreHandedOnWaitForNoRoundToBeSpilled) {
  SeatWorkers seat_workers(context_, publication_store_, log_spiller_, Seat{0});
  for (const std::uint64_t round : {7, 8}) hand_on(round, {page(), page(), page()});
  seat_workers.deliver({});
  EXPECT_EQ(seat_workers.log().memory_bytes(), 0);
  ASSERT_EQ(context_.effects.size(), 1);
  finish_spill();
  seat_workers.deliver({});
  EXPECT_EQ(seat_workers.log().memory_bytes(), kPageBytes);
}

TEST(Log, CountsLinesAndGatheredValuesOnceUntilTheyAreTrimmed) {
  Context context{{.shape = Shape::parse("1x1")}, machine(0), {}, heap()};
  Copier copier(context);
  PublicationStore publication_store(context, copier);
  Exchange exchange(context, publication_store, Seat{0}, kJobLevel);
  from_worker::Send send{.position = {{{.sent = Round{1}}, {}}}};
  send.tally.lines = {{Rank{0}, to_blob(std::vector<std::byte>(100'000))}};
  send.tally.collectives.by_result[{}].parts[Rank{0}] = std::string(200'000, 'x');
  for (int replays = 0; replays < 2; ++replays) {
    exchange.start({}, {}, {});
    exchange.take(send);
    exchange.deliver_if_ready();
    EXPECT_FALSE(exchange.outstanding());
    EXPECT_NEAR(exchange.log_bytes(), 300'000, 2'000);
  }
  exchange.trim(Round{1});
  EXPECT_EQ(exchange.log_bytes(), 0);
}

}  // namespace
}  // namespace polder
