#include "protocol/store/watched_keys.hpp"

#include <algorithm>
#include <utility>

namespace polder::store {

bool WatchedKeys::rule_out(const Transaction& transaction) const {
  return std::ranges::any_of(transaction.expect, [&](const auto& expected) {
    const auto found = revisions_.find(expected.first);
    return found != revisions_.end() &&
           entries_.at({found->second, expected.first}).version > expected.second;
  });
}

std::vector<StoreEntry> WatchedKeys::list(const std::string& prefix) const {
  std::vector<StoreEntry> found;
  for (auto at = revisions_.lower_bound(prefix);
       at != revisions_.end() && at->first.starts_with(prefix); ++at) {
    found.push_back(entries_.at({at->second, at->first}));
  }
  return found;
}

void WatchedKeys::take(News news) {
  if (news.after > heard_ || news.up_to <= heard_) return;
  for (auto& [entry, revision] : news.changes) {
    Revision& known = revisions_[entry.key];
    if (revision <= known) continue;
    entries_.erase({std::exchange(known, revision), entry.key});
    StoreEntry& place = entries_[{revision, entry.key}];
    place = std::move(entry);
  }
  heard_ = news.up_to;
}

News WatchedKeys::since(Revision after, std::size_t enough_bytes) const {
  News news{.after = after, .up_to = after, .newest = heard_};
  std::size_t bytes = 0;
  for (auto next = entries_.lower_bound({after + 1, ""}); next != entries_.end(); ++next) {
    const Revision revision = next->first.first;
    if (bytes >= enough_bytes && revision > news.up_to) return news;
    bytes += next->second.key.size() + next->second.value.size();
    news.changes.push_back({next->second, revision});
    news.up_to = revision;
  }
  news.up_to = std::max(after, heard_);
  return news;
}

bool WatchedKeys::has_more_than(std::size_t bytes, Revision after) const {
  std::size_t sum = 0;
  for (auto next = entries_.lower_bound({after + 1, ""}); next != entries_.end(); ++next) {
    sum += next->second.key.size() + next->second.value.size();
    if (sum > bytes) return true;
  }
  return false;
}

}  // namespace polder::store
