// A small set that allocates nothing once it has been as large. It is encoded as a std::set is.
#pragma once

#include <algorithm>
#include <vector>

#include "model/ids.hpp"

namespace polder::worker {

template <Id T>
class IdSet {
 public:
  void insert(T id) {
    const auto at = std::ranges::lower_bound(ids_, id);
    if (at == ids_.end() || *at != id) ids_.insert(at, id);
  }
  bool contains(T id) const { return std::ranges::binary_search(ids_, id); }
  void clear() { ids_.clear(); }

  std::size_t size() const { return ids_.size(); }
  auto begin() const { return ids_.begin(); }
  auto end() const { return ids_.end(); }

  POLDER_FIELDS(ids_)

 private:
  std::vector<T> ids_;  // in order
};

}  // namespace polder::worker
