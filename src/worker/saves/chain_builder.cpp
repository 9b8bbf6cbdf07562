#include "worker/saves/chain_builder.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "worker/parallel.hpp"

namespace polder {
namespace {

constexpr std::size_t kPagesInPiece = kMaxPieceBytes / kPageBytes;
constexpr std::size_t kPagesAtOnce = 8;
constexpr std::array<std::byte, kPageBytes> kZeroPage{};
constexpr std::size_t kMinStreamedPages = 8192;  // more than any cache would keep

void drop_unchanged(const Chain& chain, std::vector<PageRef>& pages) {
  // A changed page mostly differs in its first bytes, so the time goes into waiting for those.
  const std::size_t groups = (pages.size() + kPagesAtOnce - 1) / kPagesAtOnce;
  for_each_in_parallel(groups, kPagesAtOnce * kPageBytes, [&](std::size_t number) {
    const auto rest = std::span(pages).subspan(number * kPagesAtOnce);
    const auto group = rest.first(std::min(rest.size(), kPagesAtOnce));
    std::array<const std::byte*, kPagesAtOnce> held{};
    for (std::size_t i = 0; i < group.size(); ++i) {
      held[i] = bytes_of_page(chain, group[i].number);
      __builtin_prefetch(held[i]);
      __builtin_prefetch(group[i].bytes);
    }
    for (std::size_t i = 0; i < group.size(); ++i) {
      if (std::memcmp(held[i], group[i].bytes, kPageBytes) == 0) group[i].bytes = nullptr;
    }
  });
  std::erase_if(pages, [](const PageRef& page) { return page.bytes == nullptr; });
}

bool covers(std::span<const PageRef> pages, const Segment& segment) {
  return std::ranges::all_of(segment.runs, [&](const PageRun& run) {
    const auto first = std::ranges::lower_bound(pages, run.first, {}, &PageRef::number);
    const auto end = std::ranges::lower_bound(pages, run.first + run.count, {}, &PageRef::number);
    return std::cmp_equal(end - first, run.count);
  });
}

// What the later segments supersede still takes memory, in two saves and on two machines.
bool has_outgrown_its_first(const Chain& chain, std::uint64_t added_bytes) {
  if (chain.empty()) return false;
  for (const Segment& segment : std::span(chain).subspan(1)) added_bytes += size_of(segment.pages);
  return added_bytes > size_of(chain.front().pages) / 4;
}

bool are_adjacent(std::span<const PageRef> pages) {
  return std::ranges::adjacent_find(pages, [](const PageRef& a, const PageRef& b) {
           return a.bytes + kPageBytes != b.bytes;
         }) == pages.end();
}

// A plain store first reads what it overwrites, and workers that save together are bound by memory.
void stream_into(Buffer& piece, const std::byte* source) {
  const auto* from = reinterpret_cast<const __m128i*>(source);
  auto* to = reinterpret_cast<__m128i*>(piece.bytes().data());
  for (std::size_t i = 0; i < piece.size() / sizeof *to; ++i) {
    _mm_stream_si128(to + i, _mm_loadu_si128(from + i));
  }
  _mm_sfence();
  piece.adopt_digest(digest_of({source, piece.size()}));  // last, so that reads overlap the stores
}

Segment make_segment(std::span<const PageRef> pages, Allocator& allocator, Purpose purpose) {
  Segment segment;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (i == 0 || pages[i].number != pages[i - 1].number + 1) {
      segment.runs.push_back({pages[i].number, 0, i});
    }
    ++segment.runs.back().count;
  }
  std::vector<std::shared_ptr<Buffer>> pieces;
  for (std::size_t first = 0; first < pages.size(); first += kPagesInPiece) {
    const std::size_t left = (pages.size() - first) * kPageBytes;
    pieces.push_back(left < kMaxPieceBytes ? allocator.allocate(left) : allocator.allocate_cold());
  }
  for_each_in_parallel(pieces.size(), kMaxPieceBytes, [&](std::size_t number) {
    pieces[number]->warm();
    const auto part = pages.subspan(number * kPagesInPiece, pieces[number]->size() / kPageBytes);
    if (purpose == Purpose::kSave && pages.size() >= kMinStreamedPages && are_adjacent(part)) {
      return stream_into(*pieces[number], part.front().bytes);
    }
    for (std::size_t i = 0; i < part.size(); ++i) {
      std::memcpy(&pieces[number]->bytes()[i * kPageBytes], part[i].bytes, kPageBytes);
    }
    pieces[number]->digest();  // copies travel by it, and the piece is still in the cache
  });
  segment.pages.assign(pieces.begin(), pieces.end());
  return segment;
}

}  // namespace

const std::byte* bytes_of_page(const Chain& chain, std::uint64_t number) {
  const auto held = find_page(chain, number);
  return held.empty() ? kZeroPage.data() : held.data();
}

bool is_all_zero(std::span<const std::byte> bytes) {
  return std::memcmp(bytes.data(), kZeroPage.data(), bytes.size()) == 0;
}

std::vector<PageRef> pages_of(const Segment& segment) {
  std::vector<PageRef> pages;
  for (const PageRun& run : segment.runs) {
    for (std::uint64_t i = 0; i < run.count; ++i) {
      const std::uint64_t at = run.stored_at + i;
      const auto piece = segment.pages.at(at / kPagesInPiece)->bytes();
      pages.push_back({run.first + i, &piece[at % kPagesInPiece * kPageBytes]});
    }
  }
  return pages;
}

void update_chain(Chain& chain, std::vector<PageRef> pages, Allocator& allocator, Purpose purpose) {
  drop_unchanged(chain, pages);
  if (pages.empty()) return;

  Chain absorbed;  // keeps alive the pages that are copied from older segments
  bool merged = false;
  const bool merges_all = has_outgrown_its_first(chain, pages.size() * kPageBytes);
  while (!chain.empty() &&
         (merges_all || size_of(chain.back().pages) <= 2 * pages.size() * kPageBytes)) {
    if (!covers(pages, chain.back())) {
      std::vector<PageRef> both;
      std::ranges::set_union(pages, pages_of(chain.back()), std::back_inserter(both), {},
                             &PageRef::number, &PageRef::number);
      pages = std::move(both);
      absorbed.push_back(std::move(chain.back()));
    }
    chain.pop_back();
    merged = true;
  }
  // Pages that have gone back to zero drop out here.
  if (merged) drop_unchanged(chain, pages);
  if (!pages.empty()) chain.push_back(make_segment(pages, allocator, purpose));
}

std::uint64_t stored_length(const Chain& chain) {
  std::uint64_t length = 0;
  read_chain(chain, 0, std::as_writable_bytes(std::span(&length, 1)));
  return length;
}

void store_string(Chain& chain, std::string_view bytes, Allocator& allocator) {
  const std::uint64_t length = bytes.size();
  if (length < stored_length(chain) / 2) chain.clear();
  std::string space(reinterpret_cast<const char*>(&length), sizeof length);
  space.reserve(sizeof length + length + kPageBytes);
  space += bytes;
  space.resize((space.size() + kPageBytes - 1) / kPageBytes * kPageBytes);

  std::vector<PageRef> pages;
  for (std::size_t at = 0; at < space.size(); at += kPageBytes) {
    pages.push_back({at / kPageBytes, reinterpret_cast<const std::byte*>(&space[at])});
  }
  update_chain(chain, std::move(pages), allocator, Purpose::kSave);
}

std::string load_string(const Chain& chain) {
  std::string bytes(stored_length(chain), '\0');
  read_chain(chain, sizeof(std::uint64_t), std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

}  // namespace polder
