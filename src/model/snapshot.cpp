#include "model/snapshot.hpp"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "model/errors.hpp"

namespace polder {

std::span<const std::byte> find_page(const Chain& chain, std::uint64_t page) {
  for (const Segment& segment : std::views::reverse(chain)) {
    const auto after = std::ranges::upper_bound(segment.runs, page, {}, &PageRun::first);
    if (after == segment.runs.begin()) continue;
    const PageRun& run = *std::prev(after);
    if (page - run.first >= run.count) continue;
    const std::uint64_t at = (run.stored_at + page - run.first) * kPageBytes;
    const auto piece = segment.pages.at(at / kMaxPieceBytes)->bytes();
    POLDER_ASSERT(at % kMaxPieceBytes + kPageBytes <= piece.size());
    return piece.subspan(at % kMaxPieceBytes, kPageBytes);
  }
  return {};
}

void read_chain(const Chain& chain, std::uint64_t offset, std::span<std::byte> out) {
  while (!out.empty()) {
    const std::size_t within = offset % kPageBytes;
    const auto part = out.first(std::min(out.size(), kPageBytes - within));
    const auto page = find_page(chain, offset / kPageBytes);
    // In g++ 12, std::ranges::fill and copy would be loops over single bytes.
    if (page.empty()) {
      std::memset(part.data(), 0, part.size());
    } else {
      std::memcpy(part.data(), &page[within], part.size());
    }
    offset += part.size();
    out = out.subspan(part.size());
  }
}

}  // namespace polder
