#include "protocol/rounds/barrier.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "protocol/messages/letter.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr Round kRound{1};

// One of the two seats of a job, each in a pod of its own.
struct Side {
  explicit Side(int number)
      : context({.shape = Shape::parse("2x1"), .machines = 2}, machine(number), {}, heap()),
        barrier(context, static_cast<Seat>(number), kJobLevel) {
    const Save start = save_at(kJobLevel, 0);
    Plan plan{.views = {view_of({0}), view_of({1})}, .origins = {start, start}};
    context.directory.begin(plan);
    Count count;
    count.tally.large_parts[{}][static_cast<Rank>(number)] =
        to_blob(std::vector<std::byte>(1 << 20));
    barrier.contribute(kRound, count, false);
  }

  std::vector<effect::Transmit> take_sent() {
    std::vector<effect::Transmit> sent;
    for (Effect& effect : std::exchange(context.effects, {})) {
      if (auto* transmit = std::get_if<effect::Transmit>(&effect)) sent.push_back(*transmit);
    }
    return sent;
  }
  void hear(const std::vector<effect::Transmit>& sent) {
    for (const effect::Transmit& one : sent) {
      const Letter letter = unseal(one.frame);
      barrier.receive(letter.from, std::get<RoundMessage>(letter.message));
    }
  }

  Context context;
  Barrier barrier;
};

std::size_t count_large(const std::vector<effect::Transmit>& sent) {
  return std::ranges::count_if(sent, [](auto& one) { return !one.frame.attachments.empty(); });
}

TEST(Barrier, SendsALargeCountAgainOnlyIfItWasLost) {
  for (const bool is_lost : {false, true}) {
    Side asker(0);
    Side sender(1);
    asker.take_sent();
    asker.barrier.want(kRound, kPatience);
    for (int beat = 0; beat < 5; ++beat) {
      asker.context.now += kHeartbeat;
      asker.barrier.chase();
      sender.hear(asker.take_sent());
    }
    std::vector<effect::Transmit> on_its_way = sender.take_sent();
    ASSERT_EQ(count_large(on_its_way), 1);
    for (const effect::Transmit& one : on_its_way) EXPECT_EQ(one.lane, Lane::kBulk);

    if (is_lost) on_its_way.erase(on_its_way.begin());
    asker.hear(on_its_way);
    sender.hear(asker.take_sent());
    const std::vector<effect::Transmit> repeats = sender.take_sent();
    EXPECT_EQ(count_large(repeats), is_lost ? 1 : 0);
    asker.hear(repeats);
    ASSERT_NE(asker.barrier.total(kRound), nullptr);
    EXPECT_EQ(gathered_bytes(asker.barrier.total(kRound)->tally), 2 << 20);
  }
}

}  // namespace
}  // namespace polder
