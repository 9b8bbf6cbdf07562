#include "protocol/store/followers.hpp"

#include <algorithm>
#include <utility>

#include "protocol/store/uplinks.hpp"

namespace polder::store {
namespace {

constexpr Duration kForgotten = 2 * kFollowEvery + 1s;

// A machine follows three others. They all send it small news, so that a crash delays none. Of
// large news they only give notice, and it asks one of them. An envoy has only one keeper.
constexpr std::size_t kSmallNewsBytes = 16 << 10;
constexpr std::size_t kKeepersNewsBytes = 256 << 10;
constexpr std::size_t kLargeNewsBytes = 1 << 20;

// While keys change all the time, each follower is told the less often the more of them there are.
constexpr Duration kRestForEachLetter = 5ms;

}  // namespace

void Followers::receive(const std::string& from, const Follow& follow) {
  Follower& follower = followers_[from];
  follower.said = {follow.heard, std::max(follow.wish, follower.said.wish)};
  follower.spoke = now_;
}

// News waits until the last has been heard, so the more there is, the larger are its batches.
void Followers::tell(const Standing& standing, const std::vector<std::string>& keepers,
                     Outbox& outbox) {
  std::erase_if(followers_, [&](const auto& one) { return now_ - one.second.spoke > kForgotten; });
  const bool is_rested = now_ >= pace_.next();
  for (auto& [address, follower] : followers_) {
    const Revision heard = follower.said.heard;
    const Follow::Wish wish = std::exchange(follower.said.wish, Follow::Wish::kNothing);
    const bool is_due = is_rested && heard < watched_.heard() &&
                        (heard >= follower.told || now_ - follower.told_at >= follower.patience);
    if (!is_due && wish == Follow::Wish::kNothing && standing == follower.told_standing) continue;
    follower.patience =
        heard >= follower.told ? kRepeatAfter : std::min(2 * follower.patience, kFollowEvery);
    if (is_due) pace_.spend(now_, kRestForEachLetter);

    const bool is_only_source = standing.reach == Reach::kKeeper && heard >= follower.told;
    const std::size_t most_unasked = is_only_source ? kKeepersNewsBytes : kSmallNewsBytes;
    const bool is_notice =
        wish != Follow::Wish::kLargeNews && watched_.has_more_than(most_unasked, heard);
    News& news =
        outbox[address].news.emplace(watched_.since(heard, is_notice ? 0 : kLargeNewsBytes));
    news.standing = follower.told_standing = standing;
    if (heard == Revision{}) news.keepers = keepers;
    follower.told = news.newest;
    follower.told_at = now_;
  }
}

Time Followers::next_turn() const {
  return pace_.next() > now_ ? pace_.next() : now_ + kRepeatAfter / 2;
}

bool Followers::have_heard_all() const {
  return std::ranges::all_of(
      followers_, [&](const auto& one) { return one.second.said.heard >= watched_.heard(); });
}

}  // namespace polder::store
