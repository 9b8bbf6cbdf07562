#include "agent/workers/busy_wait.hpp"

#include <sched.h>

#include <asio/post.hpp>

namespace polder {
namespace {

using namespace std::chrono_literals;

// For a hop between machines, and for workers to wake and make a superstep that is all but empty.
constexpr Duration kLongestAwake = 2ms;
constexpr Duration kAwakeAfterDelivery = 200us;

}  // namespace

void BusyWait::begin() {
  rung_ = Time::clock::now();
  if (!std::exchange(is_polling_, true)) asio::post(loop_, [this] { poll(); });
}

void BusyWait::poll() {
  const Time now = Time::clock::now();
  if (workers_.are_all_waiting()) {
    awake_until_ = now + (workers_.leave_a_core() ? kAwakeAfterDelivery : Duration());
  }
  is_polling_ = now <= awake_until_ && now < rung_ + kLongestAwake;
  if (!is_polling_) return;
  ::sched_yield();  // to a worker that spins on this core
  asio::post(loop_, [this] { poll(); });
}

}  // namespace polder
