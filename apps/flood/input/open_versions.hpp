#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

namespace flood {

// The few versions of a live file that were last read. Each holds a file and its caches, and a run
// may take thousands. Any thread may ask.
template <class Key, class Grids>
class OpenVersions {
 public:
  explicit OpenVersions(std::function<Grids(Key)> open) : open_(std::move(open)) {}

  std::shared_ptr<const Grids> operator[](const Key& key) {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find(newest_first_, key, &Entry::first);
    if (found != newest_first_.end()) {
      newest_first_.splice(newest_first_.begin(), newest_first_, found);
    } else {
      newest_first_.emplace_front(key, std::make_shared<const Grids>(open_(key)));
      if (newest_first_.size() > kMostOpen) newest_first_.pop_back();
    }
    return newest_first_.front().second;
  }

 private:
  using Entry = std::pair<Key, std::shared_ptr<const Grids>>;
  static constexpr std::size_t kMostOpen = 3;

  std::function<Grids(Key)> open_;
  std::mutex mutex_;
  std::list<Entry> newest_first_;
};

}  // namespace flood
