// Which way scattered letters take, and how they are bundled.
#include "protocol/messages/router.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "model/read_size.hpp"
#include "protocol/rounds/exchange.hpp"
#include "protocol/rounds/reads.hpp"

namespace polder {
namespace {

TEST(Corners, LinkEachSeatToTwoForEachColumn) {
  for (const auto& [seats, columns] : {std::pair{5U, 3U}, {192U, 14U}, {225U, 15U}, {226U, 16U}}) {
    const Range<Seat> group{Seat{7}, seats};
    std::map<Seat, std::set<Seat>> links;
    for (const Seat from : group) {
      for (const Seat to : group) {
        for (const Seat corner : corners_between(group, from, to)) {
          ASSERT_TRUE(group.contains(corner));
          for (const Seat end : {from, to}) {
            links[end].insert(corner);
            links[corner].insert(end);
          }
        }
      }
    }
    // The last two rows have each other's too.
    for (const auto& [seat, peers] : links) EXPECT_LE(peers.size(), 3 * columns);
    EXPECT_LE(links[group.first].size(), 2 * columns);
  }
}

// As m0, with two workers, in a grid whose rows are the pods: m0 to m2, m3 to m5 and m6 to m8.
class Scattering : public testing::Test {
 protected:
  Scattering() {
    const Save start{{}, {std::vector<Progress>(2)}};
    Plan plan{.views = {view_of({0, 1, 2}), view_of({3, 4, 5}), view_of({6, 7, 8})},
              .origins = {start, start, start}};
    context_.directory.begin(plan);
    context_.plan = plan;
  }

  void scatter() {
    for (const Seat seat : {Seat{3}, Seat{4}, Seat{7}}) context_.router.note_traffic(seat);
  }
  Contact way_to(int number) {
    return context_.router.route(Seat{0}, static_cast<Seat>(number), machine(number));
  }
  std::string first_hop_to(int number) {
    const Contact way = way_to(number);
    return way.via ? way.via->address.substr(0, 2) : "direct";
  }

  // By first hop.
  std::map<std::string, std::vector<Letter>> take_bundled() {
    context_.post.send_bundles();
    std::map<std::string, std::vector<Letter>> letters;
    for (const Effect& effect : std::exchange(context_.effects, {})) {
      const auto* sent = std::get_if<effect::Transmit>(&effect);
      const Letter outer = sent ? unseal(sent->frame) : Letter{};
      const auto* bundle = std::get_if<Bundle>(&outer.message);
      if (bundle == nullptr) continue;
      const auto [inner, is_only_frame] = letters.try_emplace(sent->address.substr(0, 2));
      EXPECT_TRUE(is_only_frame);
      for (const Enclosure& one : bundle->letters)
        inner->second.push_back(unseal({one.header, one.attachments}));
    }
    return letters;
  }

  Context context_{{.shape = Shape::parse("3x6"), .machines = 9, .most_direct_seats = 2},
                   machine(0),
                   {},
                   heap()};
};

TEST_F(Scattering, IsRoutedOnlyWhileItLasts) {
  for (const Seat seat : {Seat{3}, Seat{4}, Seat{4}}) context_.router.note_traffic(seat);
  EXPECT_EQ(first_hop_to(4), "direct");
  scatter();
  EXPECT_EQ(first_hop_to(4), "m1");
  EXPECT_EQ(first_hop_to(6), "m6");
  EXPECT_EQ(first_hop_to(2), "direct");
  context_.now += 2min;
  context_.router.note_traffic(Seat{4});
  EXPECT_EQ(first_hop_to(4), "direct");
}

TEST_F(Scattering, LeavesLargeLettersDirect) {
  scatter();
  context_.post.send(way_to(4), Pulse{}, Lane::kBulk);
  EXPECT_EQ(std::get<effect::Transmit>(context_.effects.back()).address, machine(4).address);
}

TEST_F(Scattering, WaitsOnlyForAHopThatWasJustServed) {
  scatter();
  context_.post.send(way_to(4), Pulse{});
  EXPECT_EQ(take_bundled()["m1"].size(), 1U);
  for (const int number : {4, 5, 7}) context_.post.send(way_to(number), Pulse{});
  EXPECT_EQ(take_bundled().count("m1"), 0U);
  context_.now = context_.post.next_bundles_due().value();
  EXPECT_EQ(take_bundled()["m1"].size(), 2U);
  EXPECT_FALSE(context_.post.next_bundles_due());
}

TEST_F(Scattering, AvoidsASilentRelayUntilItSpeaks) {
  scatter();
  context_.post.ask(way_to(4), Pulse{});
  take_bundled();
  context_.now += kPatience;
  EXPECT_EQ(first_hop_to(4), "m3");
  context_.post.accept({.from = machine(1), .to = machine(0).id, .message = Pulse{}});
  EXPECT_EQ(first_hop_to(4), "m1");
}

TEST_F(Scattering, GoesDirectInTheEndIfARelayAnswersAndPassesNothingOn) {
  scatter();
  const Time began = context_.now;
  for (; first_hop_to(4) == "m1"; context_.now += kHeartbeat) {
    ASSERT_LT(context_.now - began, context_.settings.cut_off / 2);
    context_.post.ask(way_to(4), Pulse{});
    take_bundled();
    context_.post.accept({.from = machine(1), .to = machine(0).id, .message = Pulse{}});
  }
  EXPECT_EQ(first_hop_to(4), "direct");
}

TEST_F(Scattering, FindsALinkSilentAlthoughItsFarEndIsHeardThroughARelay) {
  scatter();
  Contact relayed(machine(4));
  relayed.via = Endpoint{machine(1).id, machine(1).address};
  const auto owes_after = [&](const Contact& question, const Contact& answer) {
    context_.post.ask(question, Pulse{});
    context_.post.accept({.from = answer, .to = machine(0).id, .message = Pulse{}});
    return context_.post.owes_answer(machine(4).id);
  };
  EXPECT_FALSE(owes_after(relayed, relayed));
  EXPECT_TRUE(owes_after(machine(4), relayed));
  EXPECT_TRUE(owes_after(relayed, relayed));
  EXPECT_FALSE(owes_after(relayed, machine(4)));
  EXPECT_FALSE(owes_after(relayed, relayed));
}

TEST_F(Scattering, AReadTriesTheOtherCornerAlthoughEverybodySpeaks) {
  scatter();
  Reads reads(context_);
  reads.begin(Rank{0}, {{{.owner = Rank{8}, .level = kJobLevel, .spans = {{0, 8}}}}});
  const Time began = context_.now;
  for (; !take_bundled().contains("m3"); reads.chase()) {
    ASSERT_LT(context_.now - began, 200ms);
    context_.now += 10ms;
    for (const int number : {1, 2, 4, 5})
      context_.post.accept({.from = machine(number), .to = machine(0).id, .message = Pulse{}});
  }
}

TEST_F(Scattering, AReadSpendsNoLateTryOnTwoSilentRelays) {
  scatter();
  Reads reads(context_);
  reads.begin(Rank{0}, {{{.owner = Rank{8}, .level = kJobLevel, .spans = {{0, 8}}}}});
  for (int tries = 1; tries < 8; ++tries) {
    for (const int relay : {1, 2, 3}) context_.post.ask(machine(relay), Pulse{});
    take_bundled();
    context_.now += 5 * kPatience;
    reads.chase();
    EXPECT_EQ(take_bundled().empty(), tries >= 2) << tries;
  }
}

TEST_F(Scattering, AMissingBatchIsAskedForByTheOtherCornerAlthoughEverybodySpeaks) {
  scatter();
  Copier copier(context_);
  PublicationStore publications(context_, copier);
  Exchange exchange(context_, publications, Seat{0}, kJobLevel);
  from_worker::Send part{kJobLevel, save_at(kJobLevel, 0).position};
  part.position[kJobLevel].sent = Round{1};
  part.followers = 1;
  exchange.take(part);
  const auto hear = [&](const Contact& way, RoundMessage::Body body) {
    exchange.receive(way, {Seat{4}, Seat{0}, kJobLevel, Round{1}, {}, std::move(body)});
  };
  hear(machine(4), Total{{{}, {{Seat{0}, {Seat{4}}}}}});
  const Time began = context_.now;
  for (; !take_bundled().contains("m3"); exchange.chase()) {
    ASSERT_LT(context_.now - began, context_.settings.cut_off / 2);
    context_.now += kHeartbeat;
    for (const int number : {1, 3, 4})
      context_.post.accept({.from = machine(number), .to = machine(0).id, .message = Pulse{}});
  }

  // The question that follows takes the way of the answer.
  context_.now += kHeartbeat;
  hear(machine(4), BatchWasSent{});
  EXPECT_TRUE(take_bundled().empty());
  EXPECT_TRUE(context_.post.owes_answer(machine(4).id));
}

TEST_F(Scattering, WideReadsOfAMachineShareTheirQueries) {
  Reads reads(context_);
  from_worker::Read read;
  for (const auto& [owner, size] : {std::pair{Rank{8}, 8U}, {Rank{10}, 800U}, {Rank{12}, 4U}})
    read.lookups.push_back({.owner = owner, .level = kJobLevel, .spans = {{0, size}}});
  reads.begin(Rank{0}, read);
  EXPECT_TRUE(take_bundled().empty());
  reads.begin(Rank{1}, read);
  const auto sent = take_bundled();
  ASSERT_EQ(sent.size(), 3U);

  // Each answer is its owner's rank, and its reader's on top.
  const auto answer_to = [](const Lookup& lookup, std::size_t reader) {
    return to_blob(bytes_in(std::string(answer_size(lookup), index(lookup.owner) + reader)));
  };
  for (const auto& [hop, letters] : sent) {
    ASSERT_EQ(letters.size(), 1U);
    const auto& query = std::get<Query>(letters.front().message);
    Answers answers;
    for (const std::size_t reader : {0, 1})
      answers.add(answer_to(query.lookups.at(reader), reader));
    reads.receive({}, {query.ticket, answers});
  }
  ASSERT_EQ(context_.effects.size(), 2U);
  for (const Effect& effect : context_.effects) {
    const auto& [rank, found] = std::get<effect::TellWorker>(effect);
    Answers expected;
    for (const Lookup& lookup : read.lookups) expected.add(answer_to(lookup, index(rank)));
    EXPECT_EQ(encode(std::get<to_worker::Found>(found)).header, encode(expected).header);
  }
}

}  // namespace
}  // namespace polder
