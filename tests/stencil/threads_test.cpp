// The graph of tasks, with no cells.
#include "stencil/threads.hpp"

#include <gtest/gtest.h>

#include <random>

namespace polder::stencil {
namespace {

class Chore : public Task {
 public:
  Chore(Priority priority, std::function<bool()> portion)
      : Task(priority), portion_(std::move(portion)) {}

  std::array<Task*, 1> alone() { return {this}; }

 private:
  bool do_a_portion() override { return portion_(); }

  std::function<bool()> portion_;
};

TEST(Threads, BeginATaskOnlyAfterAllThatItFollows) {
  static constexpr int kPortions = 3;
  std::mt19937 random(1);
  std::vector<int> done(2000);
  std::deque<Chore> chores;
  std::vector<Task*> all;
  Threads threads(4);
  for (std::size_t at = 0; at < done.size(); ++at) {
    std::vector<std::size_t> leaders(at == 0 ? 0 : random() % 4);
    for (std::size_t& leader : leaders) leader = at - 1 - random() % std::min<std::size_t>(at, 20);
    Chore& chore = chores.emplace_back(random() % 5, [&done, leaders, at] {
      for (const std::size_t leader : leaders) EXPECT_EQ(done[leader], kPortions);
      return ++done[at] < kPortions;
    });
    for (const std::size_t leader : leaders) chore.follow(chores[leader]);
    threads.add(chore.alone());
    all.push_back(&chore);
    at % 50 == 0 ? threads.pause() : threads.resume();
  }
  threads.wait_for(all);
  EXPECT_EQ(done, std::vector(done.size(), kPortions));
}

TEST(Threads, LeaveAnEndlessTaskForAMoreUrgentOne) {
  std::atomic<bool> has_begun = false;
  Chore endless(1, [&] { return has_begun = true; });
  Chore urgent(0, [] { return false; });
  Threads threads(1);
  threads.resume();
  threads.add(endless.alone());
  while (!has_begun) std::this_thread::yield();
  threads.add(urgent.alone());
  threads.wait_for(urgent.alone());
  threads.withdraw(endless);
  has_begun = false;
  threads.pause();
  EXPECT_FALSE(has_begun);
}

TEST(Threads, PassOnWhatATaskThrowsAndBeginNoFollower) {
  bool has_followed = false;
  Chore failing(0, []() -> bool { throw std::domain_error("no"); });
  Chore follower(0, [&] { return !(has_followed = true); });
  follower.follow(failing);
  Threads threads(2);
  threads.add(std::array<Task*, 2>{&failing, &follower});
  threads.resume();
  EXPECT_THROW(threads.wait_for(follower.alone()), std::domain_error);
  threads.pause();
  EXPECT_FALSE(has_followed);
}

}  // namespace
}  // namespace polder::stencil
