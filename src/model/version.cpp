#include "model/version.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "model/operations.hpp"

namespace polder {
namespace {

// Every read looks into every patch, and reads cost more than merges.
constexpr std::size_t kPatchGrowth = 8;
constexpr std::size_t kWordsInBucket = 4;

// How many short reads are fetched from memory at the same time.
constexpr std::size_t kReadAhead = 16;

using Place = std::uint32_t;

template <class T>
const std::byte* address_of(const Blob& blob, std::size_t place) {
  static_assert(kMaxPieceBytes % sizeof(T) == 0);
  const std::size_t at = place * sizeof(T);
  const Bytes piece = blob.at(at / kMaxPieceBytes)->bytes();
  POLDER_ASSERT(at % kMaxPieceBytes + sizeof(T) <= piece.size());
  return &piece[at % kMaxPieceBytes];
}

template <class T>
T element(const Blob& blob, std::size_t place) {
  return load_unaligned<T>(address_of<T>(blob, place));
}

template <class T>
std::size_t count_of(const Blob& blob) {
  return blob.empty() ? 0 : ((blob.size() - 1) * kMaxPieceBytes + blob.back()->size()) / sizeof(T);
}

// The places of the words that share a bucket with `number`.
auto bucket_of(const Patch& patch, std::uint64_t number) {
  const std::uint64_t last = count_of<Place>(patch.directory) - 1;
  const std::uint64_t bucket = std::min(number >> patch.shift, last);
  return std::views::iota(element<Place>(patch.directory, bucket),
                          element<Place>(patch.directory, std::min(bucket + 1, last)));
}

// The place of the first word from `number` on.
std::size_t lower_bound(const Patch& patch, std::uint64_t number) {
  const auto places = bucket_of(patch, number);
  return *std::ranges::partition_point(
      places, [&](Place place) { return element<Word>(patch.words, place).number < number; });
}

void prefetch(const Version& version, std::uint64_t offset) {
  const auto page = find_page(version.chain, offset / kPageBytes);
  if (!page.empty()) __builtin_prefetch(&page[offset % kPageBytes]);
  for (const Patch& patch : version.patches) {
    const auto places = bucket_of(patch, offset / kWordBytes);
    if (places.empty()) continue;
    __builtin_prefetch(address_of<Word>(patch.words, places.front()));
    __builtin_prefetch(address_of<Word>(patch.words, places.back()));
  }
}

void prefetch(Bytes space, std::uint64_t offset) {
  if (offset < space.size()) __builtin_prefetch(&space[offset]);
}

void read_from(const Version& version, std::uint64_t offset, std::span<std::byte> out) {
  read_version(version, offset, out);
}

void read_from(Bytes space, std::uint64_t offset, std::span<std::byte> out) {
  if (offset > space.size() || out.size() > space.size() - offset) {
    std::memset(out.data(), 0, out.size());
  } else {
    copy_bytes(space.subspan(offset, out.size()), out.data());
  }
}

// Visits each word of the patch that overlaps the span, with its offset.
template <class Visit>
void for_each_word(const Patch& patch, ByteSpan span, Visit visit) {
  const std::size_t count = word_count(patch);
  for (auto place = lower_bound(patch, span.offset / kWordBytes); place < count; ++place) {
    const auto word = element<Word>(patch.words, place);
    if (word.number * kWordBytes >= span.offset + span.size) return;
    visit(word.number * kWordBytes, word);
  }
}

Patch make_patch(std::span<const Word> words, Allocator& allocator) {
  const std::uint64_t last = words.back().number;
  const auto shift =
      static_cast<std::uint8_t>(std::bit_width(last / (words.size() / kWordsInBucket + 1)));
  std::vector<Place> directory((last >> shift) + 2);
  for (const Word& word : words) ++directory[(word.number >> shift) + 1];
  std::partial_sum(directory.begin(), directory.end(), directory.begin());
  return {to_blob(std::as_bytes(words), allocator),
          to_blob(std::as_bytes(std::span(directory)), allocator), shift};
}

bool overlaps(const Segment& segment, ByteSpan span) {
  const auto run = std::ranges::partition_point(segment.runs, [&](const PageRun& before) {
    return (before.first + before.count) * kPageBytes <= span.offset;
  });
  return run != segment.runs.end() && run->first * kPageBytes < span.offset + span.size;
}

// The piece that holds just the kMaxPieceBytes from `offset` on, or null.
Piece whole_piece(const Version& version, std::uint64_t offset) {
  const ByteSpan span{offset, kMaxPieceBytes};
  bool patched = false;
  for (const Patch& patch : version.patches) {
    for_each_word(patch, span, [&](std::uint64_t, const Word&) { patched = true; });
  }
  if (patched) return nullptr;
  for (const Segment& segment : std::views::reverse(version.chain)) {
    if (!overlaps(segment, span)) continue;
    const auto after =
        std::ranges::upper_bound(segment.runs, offset / kPageBytes, {}, &PageRun::first);
    if (after == segment.runs.begin()) return nullptr;
    const PageRun& run = *std::prev(after);
    const std::uint64_t at = offset - (run.first - run.stored_at) * kPageBytes;
    const bool covered = offset + kMaxPieceBytes <= (run.first + run.count) * kPageBytes;
    return covered && at % kMaxPieceBytes == 0 ? segment.pages.at(at / kMaxPieceBytes) : nullptr;
  }
  return nullptr;
}

// Copies spans, end to end, into pieces that are as large as they may be.
void copy_spans(const auto& source, std::span<const ByteSpan> spans, Allocator& allocator,
                Blob& blob) {
  std::uint64_t left = 0;
  for (const ByteSpan& span : spans) left += span.size;
  std::span<std::byte> room;
  std::size_t ahead = 0;
  for (std::size_t at = 0; at < spans.size(); ++at) {
    for (; ahead < std::min(at + kReadAhead, spans.size()); ++ahead) {
      prefetch(source, spans[ahead].offset);
    }
    for (ByteSpan span = spans[at]; span.size > 0;) {
      if (room.empty()) {
        const auto buffer = allocator.allocate(std::min<std::uint64_t>(left, kMaxPieceBytes));
        blob.push_back(buffer);
        room = buffer->bytes();
        left -= room.size();
      }
      const std::size_t size = std::min<std::uint64_t>(span.size, room.size());
      read_from(source, span.offset, room.first(size));
      room = room.subspan(size);
      span = {span.offset + size, span.size - size};
    }
  }
}

// A tile that was stored whole has its pieces at multiples of their size.
void share_span(const Version& version, ByteSpan span, Allocator& allocator, Blob& blob) {
  while (span.size > 0) {
    const ByteSpan part{span.offset,
                        std::min(span.size, kMaxPieceBytes - span.offset % kMaxPieceBytes)};
    if (Piece piece = part.size == kMaxPieceBytes ? whole_piece(version, part.offset) : nullptr) {
      blob.push_back(std::move(piece));
    } else {
      copy_spans(version, {&part, 1}, allocator, blob);
    }
    span = {span.offset + part.size, span.size - part.size};
  }
}

}  // namespace

std::size_t word_count(const Patch& patch) { return count_of<Word>(patch.words); }

void add_patch(std::vector<Patch>& patches, std::vector<Word> words, Allocator& allocator) {
  if (words.empty()) return;
  while (!patches.empty() && word_count(patches.back()) <= kPatchGrowth * words.size()) {
    const auto older = std::views::iota(std::size_t{0}, word_count(patches.back())) |
                       std::views::transform([&](std::size_t place) {
                         return element<Word>(patches.back().words, place);
                       });
    std::vector<Word> both;
    both.reserve(words.size() + older.size());
    std::ranges::set_union(words, older, std::back_inserter(both), {}, &Word::number,
                           &Word::number);
    words = std::move(both);
    patches.pop_back();
  }
  patches.push_back(make_patch(words, allocator));
}

void read_version(const Version& version, std::uint64_t offset, std::span<std::byte> out) {
  read_chain(version.chain, offset, out);
  for (const Patch& patch : version.patches) {
    for_each_word(patch, {offset, out.size()}, [&](std::uint64_t at, const Word& word) {
      const std::uint64_t begin = std::max(at, offset);
      const std::uint64_t end = std::min(at + kWordBytes, offset + out.size());
      std::copy_n(&word.bytes[begin - at], end - begin, out.data() + (begin - offset));
    });
  }
}

Blob read_spans(Bytes space, std::span<const ByteSpan> spans, Allocator& allocator) {
  Blob blob;
  copy_spans(space, spans, allocator, blob);
  return blob;
}

Blob read_spans(const Version& version, std::span<const ByteSpan> spans, Allocator& allocator) {
  Blob blob;
  while (!spans.empty()) {
    const auto large = std::ranges::find_if(
        spans, [](const ByteSpan& span) { return span.size >= kMaxPieceBytes; });
    copy_spans(version, {spans.begin(), large}, allocator, blob);
    if (large == spans.end()) break;
    share_span(version, *large, allocator, blob);
    spans = {std::next(large), spans.end()};
  }
  return blob;
}

}  // namespace polder
