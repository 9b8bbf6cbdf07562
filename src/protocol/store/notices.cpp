#include "protocol/store/notices.hpp"

#include "protocol/timer.hpp"

namespace polder::store {
namespace {

constexpr std::size_t kEnoughBytes = 512 << 10;

// After a batch that is passed on. So a keeper hears at most a hundred a second.
constexpr Duration kLeastRest = 25ms;
constexpr Duration kRestForEachFollower = 10ms;

}  // namespace

Values Notices::take_batch(Duration rest_after_it) {
  Values batch;
  if (now_ < pace_.next()) return batch;
  for (std::size_t bytes = 0; bytes < kEnoughBytes && !waiting_.empty();) {
    auto next = waiting_.extract(waiting_.begin());
    if (watched_.contains(next.key())) continue;
    bytes += next.key().size() + next.mapped().size();
    batch.insert(std::move(next));
  }
  if (!batch.empty()) pace_.spend(now_, rest_after_it);
  return batch;
}

Values Notices::take_batch_to_pass_on() {
  if (now_ < pace_.next()) return {};
  std::erase_if(passed_on_, [&](const auto& one) { return watched_.contains(one.first); });
  for (const auto& [key, time] : passed_on_) {
    if (now_ < time + time_for_a_turn(most_followers_)) waiting_.erase(key);
  }
  Values batch = take_batch(std::max<Duration>(kLeastRest, kRestForEachFollower * most_followers_));
  bool has_a_repeat = false;
  for (const auto& [key, value] : batch)
    has_a_repeat |= !passed_on_.insert_or_assign(key, now_).second;
  if (has_a_repeat) ++repeats_;
  return batch;
}

}  // namespace polder::store
