// The part of a worker's saves that holds memory by its address. See polder/pages.hpp.
#pragma once

#include <functional>
#include <map>

#include "polder/elements.hpp"
#include "worker/saves/chain_builder.hpp"

namespace polder::worker {

// Each stretch of addresses has a space of its own. A chain is written anew once a quarter of it
// has changed, so in a single one the constant pages would travel with the others.
class PageSpaces {
 public:
  void set_list(std::function<std::vector<core::Bytes>()> list) { list_ = std::move(list); }

  void take_from(Snapshot& state);
  void load() const;
  void save(Snapshot& state, Allocator& allocator);

 private:
  std::function<std::vector<core::Bytes>()> list_;
  std::map<std::uint64_t, Chain> chains_;  // of the newest save, by stretch
};

}  // namespace polder::worker
