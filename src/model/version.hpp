// A space as its owner published it in one round: whole pages, and scattered words on top of them.
#pragma once

#include "model/snapshot.hpp"

namespace polder {

inline constexpr std::size_t kWordBytes = 8;

struct Word {
  std::uint64_t number = 0;  // its offset in the space, in words
  std::array<std::byte, kWordBytes> bytes{};
};

// Some words of a space. A directory leads to each in about two cache misses.
struct Patch {
  Blob words;              // in order
  Blob directory;          // for each bucket, and for the end, how many words come before it
  std::uint8_t shift = 0;  // a word's bucket is its number, shifted right by this
  POLDER_FIELDS(words, directory, shift)
};

struct Version {
  Chain chain;
  std::vector<Patch> patches;  // oldest first
  POLDER_FIELDS(chain, patches)
};

using Versions = std::map<SpaceId, Version>;

// Lays `words`, which are in order and fewer than 2^31 with those of `patches`, over the patches.
// Each patch stays several times as large as the next, so there are few.
void add_patch(std::vector<Patch>& patches, std::vector<Word> words, Allocator& allocator);
std::size_t word_count(const Patch& patch);

// Copies the bytes at `offset` into `out`.
void read_version(const Version& version, std::uint64_t offset, std::span<std::byte> out);

// The bytes of all spans, end to end. Shares the version's own pieces where it can.
Blob read_spans(const Version& version, std::span<const ByteSpan> spans, Allocator& allocator);
// The same from plain memory. A span that does not lie within it gives zeros.
Blob read_spans(std::span<const std::byte> space, std::span<const ByteSpan> spans,
                Allocator& allocator);

}  // namespace polder
