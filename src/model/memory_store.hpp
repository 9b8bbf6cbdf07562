// The control store's rules as a plain value, for a job of one agent and for the simulator.
#pragma once

#include <optional>

#include "model/store.hpp"

namespace polder {

class MemoryStore {
 public:
  // Returns what was put, or nothing if an expectation failed.
  std::optional<std::vector<StoreEntry>> apply(const Transaction& transaction) {
    for (const auto& [key, expected] : transaction.expect) {
      if (version(key) != expected) return std::nullopt;
    }
    std::vector<StoreEntry> changes;
    for (const auto& [key, value] : transaction.put) {
      const StoreEntry entry{key, value, version(key) + 1};
      entries_[key] = entry;
      changes.push_back(entry);
    }
    for (const auto& key : transaction.erase) entries_.erase(key);
    return changes;
  }

  // In the order of their keys.
  std::vector<StoreEntry> list(const std::string& prefix) const {
    std::vector<StoreEntry> found;
    for (auto at = entries_.lower_bound(prefix);
         at != entries_.end() && at->first.starts_with(prefix); ++at) {
      found.push_back(at->second);
    }
    return found;
  }

  // 0 if the key is absent.
  std::uint64_t version(const std::string& key) const {
    const auto found = entries_.find(key);
    return found == entries_.end() ? 0 : found->second.version;
  }

 private:
  std::map<std::string, StoreEntry> entries_;
};

}  // namespace polder
