// A tile's values at `arrive`, to which that boundary's writes are applied later, while the live
// tile has moved on.
#pragma once

#include <array>
#include <map>

#include "model/operations.hpp"
#include "worker/saves/chain_builder.hpp"

namespace polder::worker {

class FrozenTile {
 public:
  FrozenTile(Chain chain, core::Type type) : chain_(std::move(chain)), type_(type) {}

  void apply(Operation operation, std::uint64_t offset, Bytes values) {
    while (!values.empty()) {
      const auto [page, is_new] = patched_.try_emplace(offset / kPageBytes);
      if (is_new) read_chain(chain_, page->first * kPageBytes, page->second);
      // Numbers are aligned, so only a put can be cut inside an element.
      const Bytes part = values.first(std::min(values.size(), kPageBytes - offset % kPageBytes));
      apply_operation(operation, type_, &page->second[offset % kPageBytes], part);
      offset += part.size();
      values = values.subspan(part.size());
    }
  }

  const Chain& snapshot(Allocator& allocator) {
    std::vector<PageRef> pages;
    for (const auto& [number, bytes] : patched_) pages.push_back({number, bytes.data()});
    update_chain(chain_, std::move(pages), allocator, Purpose::kPublication);
    patched_.clear();
    return chain_;
  }

 private:
  Chain chain_;
  core::Type type_;
  std::map<std::uint64_t, std::array<std::byte, kPageBytes>> patched_;
};

}  // namespace polder::worker
