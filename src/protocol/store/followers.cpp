#include "protocol/store/followers.hpp"

#include <algorithm>
#include <utility>

#include "protocol/store/uplinks.hpp"

namespace polder::store {
namespace {

constexpr Duration kForgotten = 2 * kFollowEvery + 1s;

// A machine follows three others. They all send it small news, so that a crash delays none. Of
// large news they only give notice, and it asks one of them. A keeper that has few followers spares
// them that question.
constexpr std::size_t kSmallNewsBytes = 16 << 10;
constexpr std::size_t kKeepersNewsBytes = 256 << 10;
constexpr std::size_t kFewFollowers = 8;
constexpr std::size_t kLargeNewsBytes = 512 << 10;

// While keys change all the time, each follower is told the less often the more of them there are.
constexpr Duration kRestForEachLetter = 10ms;
constexpr Duration kRestForEachByte = 60ns;

}  // namespace

void Followers::receive(const std::string& from, const Follow& follow) {
  Follower& follower = followers_[from];
  Follow& said = follower.said;
  said = {follow.heard, follow.wants_answer || said.wants_answer,
          follow.wants_large_news || (said.wants_large_news && follow.heard <= said.heard)};
  follower.spoke = now_;
}

// News waits until the last has been heard, so the more there is, the larger are its batches.
std::optional<News> Followers::news_for(Follower& follower, const Standing& standing,
                                        bool is_rested) {
  const Revision heard = follower.said.heard;
  const bool may_send_changes = heard < watched_.heard() && now_ >= bytes_.next();
  const bool is_large = may_send_changes && std::exchange(follower.said.wants_large_news, false);
  const bool is_due = may_send_changes && is_rested &&
                      (heard >= follower.told || now_ - follower.told_at >= follower.patience);
  if (!std::exchange(follower.said.wants_answer, false) && !is_due && !is_large &&
      standing == follower.told_standing)
    return std::nullopt;
  follower.patience =
      heard >= follower.told ? kRepeatAfter : std::min(2 * follower.patience, kFollowEvery);
  if (is_due) letters_.spend(now_, kRestForEachLetter);

  const bool is_only_source = standing.reach == Reach::kKeeper && heard >= follower.told &&
                              followers_.size() <= kFewFollowers;
  const std::size_t most_unasked = is_only_source ? kKeepersNewsBytes : kSmallNewsBytes;
  const bool is_notice =
      !is_large && (!may_send_changes || watched_.has_more_than(most_unasked, heard));
  News news = watched_.since(heard, is_notice ? 0 : kLargeNewsBytes);
  for (const auto& [entry, revision] : news.changes)
    bytes_.spend(now_, kRestForEachByte * (entry.key.size() + entry.value.size()));
  news.standing = follower.told_standing = standing;
  follower.told = news.newest;
  follower.told_at = now_;
  return news;
}

void Followers::tell(const Standing& standing, const std::vector<std::string>& keepers,
                     Outbox& outbox) {
  std::erase_if(followers_, [&](const auto& one) { return now_ - one.second.spoke > kForgotten; });
  const bool is_rested = now_ >= letters_.next();
  auto next = followers_.upper_bound(served_last_);
  for (std::size_t left = followers_.size(); left > 0; --left, ++next) {
    if (next == followers_.end()) next = followers_.begin();
    auto& [address, follower] = *next;
    std::optional<News> news = news_for(follower, standing, is_rested);
    if (!news) continue;
    if (!news->changes.empty()) served_last_ = address;
    if (follower.said.heard == Revision{}) news->keepers = keepers;
    outbox[address].news = std::move(news);
  }
}

Time Followers::next_turn() const {
  if (bytes_.next() > now_) return bytes_.next();
  return letters_.next() > now_ ? letters_.next() : now_ + kRepeatAfter / 2;
}

bool Followers::have_heard_all() const {
  return std::ranges::all_of(
      followers_, [&](const auto& one) { return one.second.said.heard >= watched_.heard(); });
}

}  // namespace polder::store
