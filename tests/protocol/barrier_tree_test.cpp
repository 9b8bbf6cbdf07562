#include "protocol/rounds/barrier_tree.hpp"

#include <gtest/gtest.h>

#include <random>

namespace polder {
namespace {

// Walks down from the top, and notes each seat's ancestors, itself among them.
void descend(const BarrierTree& tree, Seat seat, std::set<Seat> above,
             std::map<Seat, std::set<Seat>>& ancestors) {
  above.insert(seat);
  ASSERT_TRUE(ancestors.emplace(seat, above).second);
  for (const Seat child : tree.children(seat)) {
    ASSERT_EQ(tree.parent(child), seat);
    descend(tree, child, above, ancestors);
  }
}

TEST(BarrierTree, HoldsEachSeatOfItsGroupOnce) {
  std::mt19937 random(1);
  const auto up_to = [&](std::size_t most) {
    return static_cast<std::uint32_t>(1 + random() % most);
  };
  for (int trial = 0; trial < 500; ++trial) {
    const Shape shape{{up_to(3), up_to(30), up_to(80)}};
    const Seating seating(shape, shape.pod_count() - 1 + up_to(shape.rank_count()));
    const auto member = static_cast<Seat>(random() % seating.seats().count);
    const Range<Seat> group = seating.group(static_cast<Level>(random() % 3), member);
    const BarrierTree tree(seating, group, {up_to(20), up_to(20)});
    std::map<Seat, std::set<Seat>> ancestors;
    for (const Seat seat : tree.top()) {
      ASSERT_EQ(tree.parent(seat), std::nullopt);
      descend(tree, seat, {}, ancestors);
    }
    ASSERT_EQ(ancestors.size(), group.count);
    for (const Seat seat : group) {
      ASSERT_TRUE(ancestors.contains(seat));
      ASSERT_EQ(tree.is_within(member, seat), ancestors.at(member).contains(seat));
    }
  }
}

TEST(BarrierTree, SpreadsAFleetsWorkOverItsPodsAndSparesTheirOffices) {
  const Seating seating(Shape::parse("64x64"), 4096);
  const BarrierTree tree(seating, seating.seats(), {});
  const std::size_t top = tree.top().size();
  std::size_t crossings = top * (top - 1) / 2;
  std::map<Pod, std::size_t> inner_seats;
  for (const Seat seat : seating.seats()) {
    const Pod pod = seating.pod_of(seat);
    const std::vector<Seat> children = tree.children(seat);
    if (children.empty()) continue;
    ++inner_seats[pod];
    EXPECT_LE(children.size(), 16);
    EXPECT_GE(seating.seats(pod).offset(seat), 3);
    EXPECT_LT(seating.seats(pod).offset(seat), 61);
    for (const Seat child : children) crossings += seating.pod_of(child) != pod;
  }
  EXPECT_LE(crossings, 84);
  for (const Pod pod : seating.pods()) EXPECT_EQ(inner_seats[pod], 8);
}

}  // namespace
}  // namespace polder
