#include "worker/arrays/sparse_memory.hpp"

#include <fmt/core.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cerrno>
#include <cstring>

#include "model/errors.hpp"
#include "model/stagger.hpp"
#include "worker/saves/chain_builder.hpp"

namespace polder::worker {
namespace {

// It stays mapped, so that neighbours can share one of the process's limited mappings.
std::size_t slack_for(std::size_t size) {
  return size < kStaggerPeriodBytes ? 0 : kStaggerPeriodBytes;
}

// Counted down, since windows count up.
std::size_t next_lead(const void* mapping) {
  static std::atomic<std::uint64_t> number = 0;
  return (stagger_bytes(--number) - reinterpret_cast<std::uintptr_t>(mapping)) %
         kStaggerPeriodBytes;
}

}  // namespace

SparseMemory::SparseMemory(std::size_t size) : bytes_(nullptr, {size, false, 0}) {
  const std::size_t slack = slack_for(size);
  void* bytes = mmap(nullptr, size + slack, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (bytes == MAP_FAILED) {
    throw UsageError(
        fmt::format("cannot reserve {} MiB of memory for a tile ({}). Use more workers, or raise "
                    "the limit on address space",
                    size >> 20, std::strerror(errno)));
  }
  const std::size_t lead = slack > 0 ? next_lead(bytes) : 0;
  bytes_ = {static_cast<std::byte*>(bytes) + lead, {size, false, lead}};
  // Advice only, so a kernel that refuses it changes nothing. Small buffers get it too: neighbours
  // share one of the process's limited mappings only if they have the same.
  madvise(bytes, size + slack, MADV_NOHUGEPAGE);
}

void SparseMemory::clear() const {
  const auto [size, is_shared, lead] = bytes_.get_deleter();
  const int status = madvise(data(), size, is_shared ? MADV_REMOVE : MADV_DONTNEED);
  POLDER_ASSERT(status == 0);
}

// A stretch at a time, so that the two together take little more than one.
void SparseMemory::move_to(std::span<std::byte> room) {
  std::span<std::byte> part;
  for (std::size_t at = 0; at < room.size(); at += part.size()) {
    const std::size_t past = reinterpret_cast<std::uintptr_t>(&room[at]) % kHugePageBytes;
    part = room.subspan(at, std::min(kHugePageBytes - past, room.size() - at));
    // Few hosts give huge pages to shared memory unasked. This needs a page to start from.
    part.front() = std::byte{};
    if (part.size() == kHugePageBytes) madvise(part.data(), part.size(), MADV_COLLAPSE);
    std::memcpy(part.data(), data() + at, part.size());
    madvise(data() + at, part.size(), MADV_DONTNEED);
  }
  bytes_ = {room.data(), {room.size(), true, 0}};
}

std::vector<std::uint64_t> SparseMemory::resident_pages() const {
  const std::uint64_t count = bytes_.get_deleter().size / kPageBytes;
  std::vector<std::uint64_t> pages;
  std::array<unsigned char, kPageBytes> flags{};
  for (std::uint64_t first = 0; first < count; first += flags.size()) {
    const auto part = std::span(flags).first(std::min(count - first, flags.size()));
    const int status = mincore(data() + first * kPageBytes, part.size() * kPageBytes, part.data());
    POLDER_ASSERT(status == 0);
    if (is_all_zero(std::as_bytes(part))) continue;
    for (std::size_t at = 0; at < part.size(); ++at) {
      if ((part[at] & 1) != 0) pages.push_back(first + at);
    }
  }
  return pages;
}

void SparseMemory::expect_dense() const {
  const auto [size, is_shared, lead] = bytes_.get_deleter();
  if (size >= kHugePageBytes)
    madvise(data() - lead, is_shared ? size : size + slack_for(size), MADV_HUGEPAGE);
}

void SparseMemory::Unmap::operator()(std::byte* bytes) const {
  if (!is_shared) munmap(bytes - lead, size + slack_for(size));
}

void PageSet::add_pages(std::uint64_t first, std::uint64_t last) {
  blocks_.resize(std::max(blocks_.size(), last / 64 / kWordsInBlock + 1));
  for (std::uint64_t word = first / 64; word <= last / 64; ++word) {
    std::uint64_t bits = ~std::uint64_t{0};
    if (word == last / 64) bits >>= 63 - last % 64;
    if (word == first / 64) bits &= ~std::uint64_t{0} << first % 64;
    std::vector<std::uint64_t>& block = blocks_[word / kWordsInBlock];
    block.resize(kWordsInBlock);
    std::uint64_t& held = block[word % kWordsInBlock];
    if ((bits & ~held) != 0) size_ += std::popcount(bits & ~held);
    held |= bits;
  }
}

std::vector<std::uint64_t> PageSet::sorted() const {
  std::vector<std::uint64_t> pages;
  pages.reserve(size_);
  for (std::size_t block = 0; block < blocks_.size(); ++block) {
    for (std::uint64_t word = block * kWordsInBlock; std::uint64_t bits : blocks_[block]) {
      for (; bits != 0; bits &= bits - 1) pages.push_back(word * 64 + std::countr_zero(bits));
      ++word;
    }
  }
  return pages;
}

}  // namespace polder::worker
