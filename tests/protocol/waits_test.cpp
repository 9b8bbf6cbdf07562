// Copies over links that are slow, lossy or cut, and which of their waits count as stalled.
#include <gtest/gtest.h>

#include <deque>

#include "fixtures.hpp"
#include "protocol/saves/copier.hpp"

namespace polder {
namespace {

constexpr std::size_t kPieces = 200;

// m0 offers a frame to m1 until that has it. Pieces queue in the bulk lane, and the rest does not.
class ACopy : public testing::Test {
 protected:
  ACopy() {
    for (std::size_t piece = 0; piece < kPieces; ++piece) {
      const std::string text = fmt::format("piece {}", piece);
      frame_.attachments.push_back(to_blob(bytes_in(text)).front());
    }
  }

  // Returns whether the copy became whole.
  bool run(Duration span) {
    for (const Time end = source_.now + span; source_.now < end && !is_whole_;) {
      receiver_.now = source_.now += 10ms;
      if (offering_.allows(source_.now, 200ms)) lender_.offer(receiver_.self, item_, frame_);
      copier_.sweep();
      for (Context* context : {&source_, &receiver_}) {
        for (const Effect& effect : std::exchange(context->effects, {})) {
          if (!is_cut_) carry(unseal(std::get<effect::Transmit>(effect).frame));
        }
        for (const auto& stall : context->post.waits().stalls(1min))
          longest_stall_ = std::max(longest_stall_, stall.length);
      }
      for (; !bulk_.empty() && bulk_.front().first <= source_.now; bulk_.pop_front())
        is_whole_ = is_whole_ || copier_.receive(bulk_.front().second);
      if (!bulk_.empty() && shows_flow_) receiver_.post.waits().note_inflow(source_.self.address);
    }
    return is_whole_;
  }

  void carry(const Letter& letter) {
    if (const auto* offer = std::get_if<Offer>(&letter.message)) {
      copier_.receive(letter.from, *offer, Urgency::kAwaited);
    } else if (const auto* fetch = std::get_if<Fetch>(&letter.message)) {
      lender_.serve(letter.from, *fetch);
    } else {
      const auto& reply = std::get<Pieces>(letter.message);
      if (!reply.pieces.empty() && replies_to_lose_ > 0) return void(--replies_to_lose_);
      pieces_sent_ += reply.pieces.size();
      const Time begins = bulk_.empty() ? source_.now : bulk_.back().first;
      bulk_.emplace_back(begins + piece_time_ * reply.pieces.size(), reply);
    }
  }

  Duration piece_time_ = 1ms;
  std::size_t replies_to_lose_ = 0;
  bool is_cut_ = false;
  bool shows_flow_ = false;
  std::size_t pieces_sent_ = 0;
  Duration longest_stall_{};

 private:
  const Settings settings_{.shape = Shape::parse("1x3"), .machines = 3};
  Context source_{settings_, machine(0), Time{} + 1h, heap()};
  Context receiver_{settings_, machine(1), Time{} + 1h, heap()};
  Copier lender_{source_};
  Copier copier_{receiver_};
  const Item item_ = Item::publication(Seat{0}, kJobLevel, Round{1});
  Frame frame_;
  Throttle offering_;
  std::deque<std::pair<Time, Pieces>> bulk_;
  bool is_whole_ = false;
};

TEST_F(ACopy, CrossesASlowLinkOnce) {
  piece_time_ = 100ms;
  EXPECT_TRUE(run(30s));
  EXPECT_EQ(pieces_sent_, kPieces);
}

TEST_F(ACopy, IsNeverGivenUpWhileBytesFlow) {
  piece_time_ = 2s;
  shows_flow_ = true;
  EXPECT_TRUE(run(10min));
  EXPECT_EQ(pieces_sent_, kPieces);
  EXPECT_EQ(longest_stall_, 0s);
}

TEST_F(ACopy, MakesUpForWhatWasLost) {
  replies_to_lose_ = 2;
  EXPECT_TRUE(run(2s));
  EXPECT_EQ(pieces_sent_, kPieces);
}

TEST_F(ACopy, StallsIfOnlySmallFramesGetThrough) {
  replies_to_lose_ = SIZE_MAX;
  EXPECT_FALSE(run(70s));
  EXPECT_GT(longest_stall_, 1min);
}

TEST_F(ACopy, StallsIfItsOffersAreLost) {
  is_cut_ = true;
  EXPECT_FALSE(run(70s));
  EXPECT_GT(longest_stall_, 1min);
}

// m0 asks m1 for a minute, and keeps hearing from it, as from a relay.
std::vector<MachineId> left_unanswered(bool do_they_arrive) {
  const Settings settings{.shape = Shape::parse("1x3"), .machines = 3};
  Context asker{settings, machine(0), Time{} + 1h, heap()};
  Context other{settings, machine(1), Time{} + 1h, heap()};
  const auto carry = [](Context& from, Context& to) {
    for (const Effect& effect : std::exchange(from.effects, {}))
      to.post.accept(unseal(std::get<effect::Transmit>(effect).frame));
  };
  for (const Time end = asker.now + 1min; asker.now < end; other.now = asker.now += kHeartbeat) {
    asker.post.ask(other.self, Pulse{});
    if (do_they_arrive) carry(asker, other);
    other.post.send(asker.self, Bundle{});
    carry(other, asker);
  }
  return asker.post.unanswered_for(50s);
}

TEST(AQuestion, IsUnansweredIfItIsLostAlthoughThePeerIsHeard) {
  EXPECT_EQ(left_unanswered(false), std::vector{machine(1).id});
  EXPECT_TRUE(left_unanswered(true).empty());
}

}  // namespace
}  // namespace polder
