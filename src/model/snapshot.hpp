// Sparse byte spaces frozen at one moment: the form of both saves and published versions.
#pragma once

#include <map>
#include <span>

#include "model/bytes.hpp"
#include "model/ids.hpp"

namespace polder {

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

template <std::integral T>
constexpr T round_up(T bytes, std::type_identity_t<T> unit) {
  return (bytes + unit - 1) / unit * unit;
}

struct ByteSpan {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  POLDER_FIELDS(offset, size)
};

// Consecutive pages of a space, and where their bytes start in the segment, in pages.
struct PageRun {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
  std::uint64_t stored_at = 0;
  POLDER_FIELDS(first, count, stored_at)
};

// Some pages of a space. Runs are sorted, and every piece but the last is kMaxPieceBytes long.
struct Segment {
  std::vector<PageRun> runs;
  Blob pages;
  POLDER_FIELDS(runs, pages)
};

// Oldest segment first. A page has the bytes of the newest segment that holds it, or else zeros.
// Successive snapshots share their older segments, so unchanged pages cost nothing.
using Chain = std::vector<Segment>;

enum class SpaceId : std::uint32_t {};
using Snapshot = std::map<SpaceId, Chain>;

// Empty if no segment holds the page.
std::span<const std::byte> find_page(const Chain& chain, std::uint64_t page);

// Copies the bytes at `offset` of a space into `out`.
void read_chain(const Chain& chain, std::uint64_t offset, std::span<std::byte> out);

}  // namespace polder
