#include "protocol/messages/letter.hpp"

#include <gtest/gtest.h>

#include "model/errors.hpp"

namespace polder {
namespace {

Letter round_trip(LetterBody message) {
  const Shape shape = Shape::parse("2x6");
  Letter letter = unseal(seal({.message = std::move(message)}));
  inspect(letter, shape, Seating(shape, 6));
  return letter;
}

Batch batch_for(Rank rank) {
  Batch batch;
  batch.parcels.push_back({.to = rank});
  return batch;
}

TEST(Letter, KeepsWhatFitsTheJob) {
  const Letter letter = round_trip(RoundMessage{.to = Seat{5}, .body = batch_for(Rank{11})});
  EXPECT_EQ(std::get<RoundMessage>(letter.message).to, Seat{5});
}

TEST(Letter, RefusesWhatTheJobDoesNotHave) {
  EXPECT_THROW(round_trip(RoundMessage{.from = Seat{6}}), Malformed);
  EXPECT_THROW(round_trip(RoundMessage{.level = Level{2}}), Malformed);
  EXPECT_THROW(round_trip(RoundMessage{.body = batch_for(Rank{11})}), Malformed);
  EXPECT_THROW(round_trip(RoundMessage{.body = Total{{{}, {{Seat{0}, {Seat{9}}}}}}}), Malformed);
  EXPECT_THROW(round_trip(Query{0, {{.owner = Rank{12}}}}), Malformed);
  EXPECT_THROW(round_trip(Report{}), Malformed);
  EXPECT_THROW(round_trip(ViewNews{}), Malformed);
}

TEST(Letter, RefusesAStartThatIsAheadWithoutASave) {
  Save start{.position = {std::vector<Progress>(2)}};
  const auto orders = [&] {
    return Orders{{.start = start, .base = start}, std::vector<Orders::Limits>(2)};
  };
  EXPECT_NO_THROW(round_trip(orders()));
  start.position[kJobLevel].sent = Round{1};
  EXPECT_THROW(round_trip(orders()), Malformed);
}

}  // namespace
}  // namespace polder
