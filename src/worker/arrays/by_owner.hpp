// Remembers something about each owner that one call meets, where a search of a map for each point
// would cost more than the point.
#pragma once

#include <array>

#include "model/ids.hpp"

namespace polder::worker {

template <class T>
class ByOwner {
 public:
  // `find` returns a reference that lasts as long as this.
  T& at(Rank owner, const auto& find) {
    auto& [known, value] = slots_[index(owner) % slots_.size()];
    if (value == nullptr || known != owner) [[unlikely]] {
      value = &find(owner);
      known = owner;
    }
    return *value;
  }

 private:
  std::array<std::pair<Rank, T*>, 64> slots_{};
};

}  // namespace polder::worker
