#include "worker/connection/spin_budget.hpp"

#include <gtest/gtest.h>

namespace polder::worker {
namespace {

using namespace std::chrono_literals;

TEST(SpinBudget, IsEarnedByWorkAndSpentByWaiting) {
  SpinBudget budget;
  budget.earn(3ms);
  budget.spend(1ms);
  EXPECT_EQ(budget.left(), 2ms);
  budget.spend(200ms);
  budget.earn(1ms);
  EXPECT_EQ(budget.left(), 1ms);
}

TEST(SpinBudget, IsBoundedAfterLongWork) {
  SpinBudget budget;
  budget.earn(1min);
  EXPECT_EQ(budget.left(), SpinBudget::kMost);
}

TEST(SpinBudget, IsNotEarnedByNearlyEmptySteps) {
  SpinBudget budget;
  for (int step = 0; step < 1000; ++step) budget.earn(50us);
  EXPECT_EQ(budget.left(), 0ms);
}

}  // namespace
}  // namespace polder::worker
