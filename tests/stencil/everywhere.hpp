// Runs a program on several shapes, and again from each of its saves.
#pragma once

#include <gtest/gtest.h>

#include "hub.hpp"

namespace polder::testing {

// Each has the states of all ranks.
inline std::vector<std::vector<Snapshot>> job_saves_of(const Hub& hub) {
  std::vector<std::vector<Snapshot>> saves;
  for (const Hub::Worker& worker : hub.workers) {
    std::size_t number = 0;
    for (const from_worker::Saved& save : worker.saves) {
      if (save.point.level != kJobLevel) continue;
      saves.resize(std::max(saves.size(), number + 1));
      saves[number++].push_back(save.state);
    }
  }
  return saves;
}

// The program must check its own results.
inline void run_and_resume_everywhere(const Program& program) {
  for (const char* shape : {"1", "3", "2x2"}) {
    Hub first(shape);
    ASSERT_EQ(first.run(program), "") << shape;
    for (std::size_t number = job_saves_of(first).size(); number-- > 0;) {
      Hub next(shape);
      next.resume_from(first, number);
      if (number % 2 == 0) std::erase(next.seat_starts, Rank{1});
      ASSERT_EQ(next.run(program), "") << shape << ", from save " << number;
      ASSERT_FALSE(::testing::Test::HasFailure()) << shape << ", from save " << number;
    }
  }
}

}  // namespace polder::testing
