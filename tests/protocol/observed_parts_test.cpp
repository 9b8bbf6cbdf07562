// However many values have been observed, they travel in small frames, and count only once whole.
#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "model/operations.hpp"
#include "protocol/observations/cause_gatherer.hpp"
#include "protocol/observations/cause_holder.hpp"
#include "protocol/observations/observations.hpp"

namespace polder {
namespace {

constexpr std::uint64_t kValues = 20'000;
constexpr std::size_t kLargestFrameBytes = 400'000;
const std::string kValue(120, 'v');

Position after(std::uint64_t rounds) {
  return {{{Round{rounds}, Round{rounds}, Superstep{rounds}}}};
}

PodCauses many_causes() {
  PodCauses causes{0, after(kValues).ordinal()};
  for (std::uint64_t round = 0; round < kValues; ++round) causes.add({}, after(round), kValue);
  return causes;
}

// One pod on m0, m1 and m2, and a spare. Every seventh frame is lost.
class ManyValues : public testing::Test {
 protected:
  struct Node {
    explicit Node(int number)
        : context({.shape = Shape::parse("3"), .machines = 3}, machine(number), {}, heap()) {
      Plan plan{.views = {view_of({0, 1, 2})}, .origins = {{{}, after(0)}}};
      context.directory.begin(plan);
      context.plan = plan;
      context.post.note_observing();
    }

    Context context;
    Observations observations{context, Pod{0}};
    Volunteer disk;
    std::optional<CauseHolder> holder{std::in_place, context, disk};
    std::vector<CauseLog> written;
  };

  ManyValues() {
    for (int number = 0; number < 4; ++number) nodes_.emplace_back(number);
  }

  void take_turn() {
    if (root_) root_->think();
    for (Node& node : nodes_) {
      node.context.now += kHeartbeat;
      if (!root_) node.observations.think();
      while (auto letter = node.context.post.take_own()) deliver(seal(*letter));
      for (const Effect& effect : std::exchange(node.context.effects, {})) {
        if (const auto* write = std::get_if<effect::WriteCauses>(&effect)) {
          node.written.push_back(write->log);
          node.holder->note_written();
        } else if (++frames_ % 7 != 0) {
          deliver(std::get<effect::Transmit>(effect).frame);
        }
      }
    }
  }

  void deliver(const Frame& frame) {
    EXPECT_LT(frame.header.size(), kLargestFrameBytes);
    Letter letter = unseal(frame);
    Node& node = nodes_.at(index(letter.to) - 1);
    if (auto* word = std::get_if<ObservationMessage>(&letter.message))
      return node.observations.receive(letter.from, std::move(*word));
    auto& word = std::get<CauseMessage>(letter.message);
    if (node.holder->takes(letter.from, word)) return;
    if (const auto* receipt = std::get_if<cause::Receipt>(&word.body))
      root_->take(letter.from, *receipt);
    if (const auto* log = std::get_if<cause::Log>(&word.body)) root_->take(letter.from, *log);
  }

  std::deque<Node> nodes_;
  std::optional<CauseGatherer> root_;
  std::size_t frames_ = 0;
};

TEST_F(ManyValues, ReachAReplacementWhoseWorkersStartOnlyOnAllOfThem) {
  for (int number = 0; number < 3; ++number) nodes_[number].observations.enter_view();
  for (std::uint64_t round = 0; round < kValues; ++round) {
    FromWorker said = from_worker::Observed{after(round), to_blob(bytes_in(kValue))};
    ASSERT_TRUE(nodes_[1].observations.takes(Rank{1}, said));
  }
  for (int turn = 0; turn < 100; ++turn) take_turn();

  PodView view = view_of({0, 3, 2});
  view.number = ViewNumber{1};
  for (const int number : {0, 3, 2}) {
    Node& node = nodes_[number];
    node.context.roster.emplace(node.context.seating, std::vector{view});
    node.observations.enter_view();
  }
  std::optional<ObservedByRank> recalled;
  for (int turn = 0; turn < 100 && !recalled; ++turn) {
    take_turn();
    recalled = nodes_[3].observations.recall(Seat{1}, {{}, after(0)});
  }
  EXPECT_EQ(recalled.value().at(Rank{1}).size(), kValues);
}

TEST_F(ManyValues, ReachTheDisksBeforeALineAndNeverInPart) {
  root_.emplace(nodes_[0].context);
  ASSERT_FALSE(root_->allows_lines(Round{kValues}));
  root_->take(cause::OfPod{Pod{0}, {after(kValues), many_causes()}});
  for (int turn = 0; turn < 100 && !root_->allows_lines(Round{kValues}); ++turn) take_turn();
  EXPECT_TRUE(root_->allows_lines(Round{kValues}));
  for (int number = 0; number < 3; ++number)
    EXPECT_TRUE(nodes_[number].written.back().pods.at(Pod{0}) == many_causes());
}

TEST_F(ManyValues, OfOnePositionAreNotSentAgainWhileTheyMayBeOnTheirWay) {
  Context& context = nodes_[0].context;
  PodCauses causes{0, after(1).ordinal()};
  for (std::uint64_t value = 0; value < 5 * kValues; ++value) causes.add({}, after(0), kValue);
  root_.emplace(context);
  ASSERT_FALSE(root_->allows_lines(Round{1}));
  for (int turn = 0; turn < 20; ++turn) take_turn();
  context.effects.clear();
  root_->take(cause::OfPod{Pod{0}, {after(1), causes}});
  for (int turn = 0; turn < 8; ++turn, context.now += kPatience) root_->think();
  EXPECT_EQ(context.effects.size(), 2);  // one for each other holder
}

TEST_F(ManyValues, ComeBackFromOneDiskInAResume) {
  nodes_[3].disk.causes = {{.round = Round{kValues}, .pods = {{Pod{0}, many_causes()}}}};
  nodes_[3].holder.emplace(nodes_[3].context, nodes_[3].disk);
  for (Node& node : nodes_) {
    node.context.plan->run = 1;
    node.context.plan->causes = {0, Superstep{kValues}, {machine(3)}};
  }
  root_.emplace(nodes_[0].context);
  for (int turn = 0; turn < 200 && !root_->allows_lines(Round{kValues}); ++turn) take_turn();
  for (int number = 0; number < 3; ++number)
    EXPECT_TRUE(nodes_[number].written.at(0).pods.at(Pod{0}) == many_causes());
}

TEST(ObservedValues, HaveTheFormThatDisksHave) {
  const std::vector<std::pair<Rank, std::string>> plain{{Rank{7}, "seven"}, {Rank{2}, ""}};
  ObservedValues values;
  for (const auto& [rank, value] : plain) values.add(rank, value);
  EXPECT_EQ(encode(values).header, encode(plain).header);
  EXPECT_EQ(decode<ObservedValues>(encode(plain)), values);
}

}  // namespace
}  // namespace polder
