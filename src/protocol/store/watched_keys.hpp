// A machine's copy of the watched keys, from which it brings its followers up to date.
#pragma once

#include "protocol/store/store_letters.hpp"

namespace polder::store {

class WatchedKeys {
 public:
  // Every change up to here is in the copy, or has been superseded.
  Revision heard() const { return heard_; }
  bool contains(const std::string& key) const { return revisions_.contains(key); }
  std::vector<StoreEntry> list(const std::string& prefix) const;

  // Whether it is certain to be refused, since the versions of watched keys only grow.
  bool rule_out(const Transaction& transaction) const;

  // Ignores news that would leave a gap.
  void take(News news);

  // In an order that is the same on every machine. It ends with the revision that passes the limit.
  News since(Revision after, std::size_t enough_bytes) const;
  bool has_more_than(std::size_t bytes, Revision after) const;

 private:
  std::map<std::pair<Revision, std::string>, StoreEntry> entries_;
  std::map<std::string, Revision> revisions_;
  Revision heard_{};
};

}  // namespace polder::store
