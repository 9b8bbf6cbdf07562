#include "worker/saves/page_spaces.hpp"

#include <cstring>
#include <utility>

#include "model/spaces.hpp"

namespace polder::worker {
namespace {

constexpr std::uint64_t kPagesInStretch = 512;

// The listed pages, and zeros for those that only the chain has.
std::vector<PageRef> with_dropped(std::vector<PageRef> pages, const Chain& chain) {
  for (const Segment& segment : chain) {
    std::vector<PageRef> held = pages_of(segment);
    for (PageRef& page : held) page.bytes = bytes_of_page({}, 0);
    std::ranges::set_union(std::exchange(pages, {}), held, std::back_inserter(pages), {},
                           &PageRef::number, &PageRef::number);
  }
  return pages;
}

}  // namespace

void PageSpaces::take_from(Snapshot& state) {
  while (auto space = state.extract(space_id(SpaceKind::kPages, chains_.size()))) {
    const std::uint64_t stretch = space.mapped().at(0).runs.at(0).first / kPagesInStretch;
    chains_[stretch] = std::move(space.mapped());
  }
}

void PageSpaces::load() const {
  for (const auto& [stretch, chain] : chains_) {
    for (const PageRef& page : with_dropped({}, chain)) {
      const std::byte* const bytes = bytes_of_page(chain, page.number);
      if (is_all_zero({bytes, kPageBytes})) continue;  // it may no longer be mapped
      std::memcpy(reinterpret_cast<void*>(page.number * kPageBytes), bytes, kPageBytes);
    }
  }
}

void PageSpaces::save(Snapshot& state, Allocator& allocator) {
  if (!list_) return;
  std::map<std::uint64_t, std::vector<PageRef>> listed;
  for (const core::Bytes run : list_()) {
    for (std::size_t at = 0; at < run.size(); at += kPageBytes) {
      const std::uint64_t number = reinterpret_cast<std::uintptr_t>(&run[at]) / kPageBytes;
      listed[number / kPagesInStretch].push_back({number, &run[at]});
    }
  }
  std::map<std::uint64_t, Chain> before = std::exchange(chains_, {});
  for (auto& [stretch, pages] : listed) {
    Chain chain = std::move(before[stretch]);
    update_chain(chain, with_dropped(std::move(pages), chain), allocator, Purpose::kSave);
    if (chain.empty()) continue;
    state[space_id(SpaceKind::kPages, chains_.size())] = chain;
    chains_[stretch] = std::move(chain);
  }
}

}  // namespace polder::worker
