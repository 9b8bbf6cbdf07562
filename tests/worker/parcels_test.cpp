// What travels in parcels comes out whole, wherever the pieces cut it.
#include <gmock/gmock.h>

#include <numeric>

#include "hub.hpp"

namespace polder::testing {
namespace {

std::vector<std::string> parts_from(int rank, Index superstep) {
  std::vector<std::string> parts;
  if (rank == 0) return parts;
  for (const std::size_t size : {0, 5, 200'000, 0, 200'000, 600'000, 1}) {
    parts.emplace_back(size + superstep, static_cast<char>('a' + rank + parts.size()));
  }
  return parts;
}

TEST(Parcels, APacketComesInThePartsThatWereSent) {
  run_and_replay("2x2", [](Job& job) {
    for (auto& step : job.supersteps(2)) {
      const std::vector<std::string> own = parts_from(job.rank(), step.number());
      core::Packet packet{(job.rank() + 1) % 4};
      for (const std::string& part : own) packet.parts.push_back(bytes_in(part));
      const int source = (job.rank() + 3) % 4;
      job.untyped().begin_swap(step.step_id(), {&packet, 1}, {&source, 1});
      const std::vector<core::Packet> packets = job.untyped().end_swap(step.step_id());
      ASSERT_EQ(packets.size(), 1);
      EXPECT_EQ(packets[0].rank, source);
      EXPECT_TRUE(std::ranges::equal(packets[0].parts, parts_from(source, step.number()), {},
                                     [](Bytes part) { return chars_in(part); }));
    }
  });
}

// Each cell is put many times, so the order shows. Lists alternate with single points.
void put_lists(bool splits) {
  constexpr Index kCells = 1001;
  constexpr Index kPuts = 90'000;
  run_and_replay("2x1", [&](Job& job) {
    const auto cells = job.array<std::int64_t>("cells", {kCells});
    std::vector<Point<1>> points;
    for (Index put = 0; put < kPuts; ++put) points.emplace_back(put * put % kCells);
    std::vector<std::int64_t> values(kPuts);
    std::iota(values.begin(), values.end(), job.rank() * kPuts);
    for (auto& step : job.once()) {
      step.put(cells, points[0], -1);
      step.put(cells, points, values);
      step.put(cells, points[1], -2);
      if (splits) step.arrive();
    }
    std::vector<std::int64_t> expected(kCells);
    for (auto& step : job.once()) {
      // Writes from the other pod come last.
      for (Index put = 0; put < kPuts; ++put) {
        expected[points[put][0]] = (1 - job.owner(cells, points[put])) * kPuts + put;
      }
      expected[points[1][0]] = -2;
      std::vector<std::int64_t> found(kCells);
      step.get(cells, job.bounds(cells), found);
      EXPECT_EQ(found, expected);
    }
  });
}

TEST(Parcels, ListsOfCellsKeepTheirOrder) { put_lists(false); }
TEST(Parcels, ListsOfCellsReachAFrozenTile) { put_lists(true); }

}  // namespace
}  // namespace polder::testing
