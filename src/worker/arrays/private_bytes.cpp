#include "worker/arrays/private_bytes.hpp"

#include <algorithm>
#include <array>

#include "worker/arrays/sparse_memory.hpp"
#include "worker/parallel.hpp"

namespace polder::worker {
namespace {

constexpr std::array<std::byte, kPageBytes> kZeros{};

// A length, the parts, and zeros up to a whole page, as they fall into pieces.
class Spliced {
 public:
  Spliced(std::span<const Bytes> parts, std::uint64_t length) : length_(length) {
    add(core::bytes_of(length_));
    for (const Bytes part : parts) add(part);
    add(std::span(kZeros).first(round_up(size_, kPageBytes) - size_));
  }
  Spliced(const Spliced&) = delete;
  Spliced& operator=(const Spliced&) = delete;

  std::size_t size() const { return size_; }
  std::size_t piece_count() const { return round_up(size_, kMaxPieceBytes) / kMaxPieceBytes; }
  std::size_t piece_size(std::size_t number) const {
    return std::min(kMaxPieceBytes, size_ - number * kMaxPieceBytes);
  }

  bool equals(std::size_t number, Bytes piece) const {
    return piece.size() == piece_size(number) && all_runs(number, [&](std::size_t at, Bytes run) {
             return chars_in(run) == chars_in(piece.subspan(at, run.size()));
           });
  }

  void copy(std::size_t number, std::byte* piece) const {
    all_runs(number, [&](std::size_t at, Bytes run) {
      copy_bytes(run, piece + at);
      return true;
    });
  }

 private:
  void add(Bytes part) {
    if (part.empty()) return;
    parts_.push_back(part);
    starts_.push_back(std::exchange(size_, size_ + part.size()));
  }

  // Visits the runs of a piece, each with its place there, for as long as `visit` gives true.
  bool all_runs(std::size_t number, const std::function<bool(std::size_t, Bytes)>& visit) const {
    const std::size_t first = number * kMaxPieceBytes;
    const std::size_t size = piece_size(number);
    std::size_t part = std::ranges::upper_bound(starts_, first) - starts_.begin() - 1;
    for (std::size_t at = 0; at < size; ++part) {
      const Bytes rest = parts_[part].subspan(first + at - starts_[part]);
      const Bytes run = rest.first(std::min(rest.size(), size - at));
      if (!visit(std::exchange(at, at + run.size()), run)) return false;
    }
    return true;
  }

  std::uint64_t length_;
  std::vector<Bytes> parts_;
  std::vector<std::size_t> starts_;
  std::size_t size_ = 0;
};

}  // namespace

Chain chain_of(std::span<const Bytes> parts, Allocator& allocator, const Chain& earlier) {
  std::uint64_t length = 0;
  for (const Bytes part : parts) length += part.size();
  if (length == 0) return {};
  const Spliced spliced(parts, length);

  Blob pieces = earlier.empty() ? Blob() : earlier.front().pages;
  pieces.resize(spliced.piece_count());
  for_each_in_parallel(pieces.size(), kMaxPieceBytes, [&](std::size_t number) {
    if (pieces[number] && !spliced.equals(number, pieces[number]->bytes())) pieces[number].reset();
  });

  std::vector<std::pair<std::size_t, std::shared_ptr<Buffer>>> changed;
  for (std::size_t number = 0; number < pieces.size(); ++number) {
    if (pieces[number]) continue;
    const std::size_t size = spliced.piece_size(number);
    changed.emplace_back(
        number, size < kMaxPieceBytes ? allocator.allocate(size) : allocator.allocate_cold());
    pieces[number] = changed.back().second;
  }
  for_each_in_parallel(changed.size(), kMaxPieceBytes, [&](std::size_t at) {
    const auto& [number, piece] = changed[at];
    piece->warm();
    spliced.copy(number, piece->bytes().data());
    piece->digest();  // copies travel by it, and the piece is still in the cache
  });
  return {Segment{{{0, spliced.size() / kPageBytes, 0}}, std::move(pieces)}};
}

// A string would be cleared first, and faulted in by small pages on one core.
void load_into(core::Keepsake& keepsake, const Chain& chain) {
  const std::uint64_t length = stored_length(chain);
  if (length == 0) return keepsake.load({});
  const SparseMemory memory(round_up(length, kPageBytes));
  memory.expect_dense();
  const std::span bytes(memory.data(), length);
  for_each_in_parallel(round_up(length, kHugePageBytes) / kHugePageBytes, kHugePageBytes,
                       [&](std::size_t number) {
                         const auto rest = bytes.subspan(number * kHugePageBytes);
                         read_chain(chain, sizeof length + number * kHugePageBytes,
                                    rest.first(std::min(rest.size(), kHugePageBytes)));
                       });
  keepsake.load(bytes);
}

}  // namespace polder::worker
