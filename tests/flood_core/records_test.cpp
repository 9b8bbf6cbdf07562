#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include "core/cell_loops.hpp"
#include "core/flood_times.hpp"
#include "core/ledger.hpp"

namespace flood {
namespace {

// The cells beyond a box are another thread's. Here, to touch them is a fault.
TEST(Records, TouchNoCellBeyondTheirBox) {
  const auto page = static_cast<std::size_t>(::getpagesize());
  auto* const memory =
      static_cast<float*>(::mmap(nullptr, 2 * page, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(::mprotect(memory, page, PROT_READ | PROT_WRITE), 0);
  const Window box{0, 0, 1, 3};
  const Plane<float> record{memory + page / sizeof(float) - box.size(), box};
  const WaterBuffer buffer(box.grown(1));
  const Water water = buffer.water();
  std::fill_n(water.depth.at(0, 0), box.size(), 1.0F);
  const Peaks peaks{record, record, record, record, record};
  const Problem problem{.hazard = Hazard::kRating,
                        .records = {.peak_time = true, .time_flooded = true}};

  kernel::record_peaks(water.depth, peaks, box, 0.1F, 7);
  record_times(problem, {.length = 2}, water.depth, peaks, box);
  kernel::record_hazards(problem, water, {record, record}, box);
  EXPECT_EQ(*record.at(0, 2), 9);
  ::munmap(memory, 2 * page);
}

TEST(Records, FailARunWhoseBalanceDoesNotClose) {
  const auto close_with = [](float stored) {
    Ledger ledger;
    ledger.add_stored(0, volume_of(100));
    ledger.add_moved(1, {.inflow = volume_of(50), .outflow = volume_of(20)});
    ledger.add_stored(1, volume_of(stored));
    make_reports({.duration = 60}, ledger.entries(), 2);
  };
  EXPECT_NO_THROW(close_with(130.001F));
  EXPECT_THROW(close_with(129), InputError);
  EXPECT_THROW(close_with(131), InputError);
}

}  // namespace
}  // namespace flood
