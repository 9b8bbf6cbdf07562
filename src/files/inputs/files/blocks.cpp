#include "files/inputs/files/blocks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "files/inputs/files/listings.hpp"

namespace polder::inputs {
namespace {

// Every machine may read this much of an input by itself.
constexpr std::uint64_t kMostBytesAlone = 64 << 20;
constexpr std::size_t kMostFilesAlone = 4096;

// Hosts with copies of their own have other stamps, and must not fill the ledger with them.
constexpr std::size_t kMostSharedCopies = 4;

constexpr auto kTurn = std::chrono::milliseconds(250);

constexpr std::uint64_t kWhole = ~std::uint64_t{};  // in place of a block's number

}  // namespace

// Without the device, which has another number on each host.
std::uint64_t Block::key() const {
  return digest_of_text(fmt::format("{} {} {} {} {} {}", file, stamp.inode, stamp.size,
                                    nanoseconds_of(stamp.modified), nanoseconds_of(stamp.changed),
                                    number));
}

std::optional<std::uint64_t> Blocks::digest_of(const Block& block, const Parts& shared) {
  if (const auto digest = known_.find(block.key())) return digest;
  if (const auto digest = shared.find(block.key())) return digest;
  const bool may_remember = is_at_rest(block.stamp.changed);
  const auto digest = read_digest(block.file, block.number * Block::kBytes, Block::kBytes);
  if (digest && may_remember && is_as_stamped(fresh_stamp_of(block.file), block.stamp))
    known_.add(block.key(), *digest);
  return digest;
}

std::optional<std::uint64_t> Blocks::digest_of(const std::string& file, const Parts& shared) {
  return digest_of_one_version(file, [&](const FileStamp& stamp) {
    const std::optional<std::uint64_t> digest = digest_of(file, stamp, shared);
    if (digest && !can_stamp_stores(file)) unproven_[file] = {stamp, *digest};
    return digest;
  });
}

std::optional<std::uint64_t> Blocks::digest_of(const std::string& file, const FileStamp& stamp,
                                               const Parts& shared) {
  const std::uint64_t whole = Block{file, stamp, kWhole}.key();
  if (const auto digest = known_.find(whole)) return digest;
  const bool may_remember = is_at_rest(stamp.changed);
  make_stores_stamp(file);
  std::uint64_t chain = stamp.size;
  for (Block block{file, stamp}; block.number * Block::kBytes < stamp.size; ++block.number) {
    const std::optional<std::uint64_t> digest = digest_of(block, shared);
    if (!digest) return std::nullopt;
    chain = digest_of_text(fmt::format("{} {}", chain, *digest));
  }
  if (may_remember && is_as_stamped(fresh_stamp_of(file), stamp)) known_.add(whole, chain);
  return chain;
}

std::optional<std::string> Blocks::find_stored_into() {
  for (; !unproven_.empty(); unproven_.erase(unproven_.begin())) {
    const auto& [file, given] = *unproven_.begin();
    if (Blocks().digest_of(file, given.first, {}) != given.second &&
        is_as_stamped(stamp_of(file), given.first))
      return file;
  }
  return std::nullopt;
}

bool Blocks::knows(const std::string& file, const FileStamp& stamp) const {
  return known_.find(Block{file, stamp, kWhole}.key()).has_value();
}

std::optional<std::uint64_t> Blocks::learn(const Block& block, const Parts& shared) {
  if (known_.find(block.key()) || shared.find(block.key())) return std::nullopt;
  if (!is_at_rest(block.stamp.changed) || !is_as_stamped(fresh_stamp_of(block.file), block.stamp))
    return std::nullopt;
  make_stores_stamp(block.file);
  digest_of(block, shared);
  return known_.find(block.key());
}

Survey::Survey(const std::string& input, const Blocks& blocks) {
  const Files files = files_of(input);
  std::uint64_t bytes = 0;
  for (const auto& [file, stamp] : files) bytes += stamp.size;
  if (bytes <= kMostBytesAlone && files.size() <= kMostFilesAlone) return;
  most_shared_ = kMostSharedCopies * (bytes / Block::kBytes + files.size());
  for (const auto& [file, stamp] : files) {
    if (blocks.knows(file, stamp)) continue;
    for (Block block{file, stamp}; block.number * Block::kBytes < stamp.size; ++block.number)
      left_.push_back(block);
  }
  std::ranges::shuffle(left_, std::mt19937(std::random_device()()));
}

Parts Survey::advance(Blocks& blocks, const Parts& shared) {
  Parts news;
  const auto end = std::chrono::steady_clock::now() + kTurn;
  for (; !left_.empty() && std::chrono::steady_clock::now() < end; left_.pop_back()) {
    const std::optional<std::uint64_t> digest = blocks.learn(left_.back(), shared);
    if (digest && shared.size() < most_shared_) news.add(left_.back().key(), *digest);
  }
  return news;
}

}  // namespace polder::inputs
