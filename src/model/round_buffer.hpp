// A worker's part of a round, or the agent's delivery to it, as labelled items in shared memory.
#pragma once

#include <optional>
#include <utility>

#include "model/operations.hpp"
#include "model/tally.hpp"

namespace polder {

// A parcel's label is the rank at its other end.
enum class Label : std::uint32_t {
  kSaid = 0xffff'fff0,  // how many messages that keep their turn came before this part
  kPosition,
  kClaim,
  kSources,  // of a closed round
  kLines,
  kWrote,
  kCollectives,
  kLargePart,  // of a collective, after the numbers of its state and its rank
  kMates,      // in an open round's delivery: the ranks whose own parts have a parcel for this one
  kAside,      // the rest is in a Send or Deliver on the worker's line
  kEnd
};

constexpr Label label_of(Rank rank) { return static_cast<Label>(rank); }

class RoundBuffer {
 public:
  struct Item {
    Label label{};
    Bytes bytes;
  };

  // More is not worth its copies, and goes over the worker's line as references to pieces.
  static constexpr std::size_t kMostBytes = std::size_t{512} << 10;
  static constexpr std::size_t kEmptyBytes = 16;
  static constexpr std::size_t room_for(std::size_t item_bytes) {
    return kEmptyBytes + (item_bytes + 15) / 16 * 16;
  }

  explicit RoundBuffer(std::span<std::byte> memory) : rest_(memory) {}

  // For the writer, who fills in the result.
  std::span<std::byte> add(Label label, std::size_t size) {
    POLDER_ASSERT(room_for(size) <= rest_.size());
    const Heading heading{size, label};
    std::memcpy(rest_.data(), &heading, sizeof heading);
    return step_over(size);
  }
  void add(Label label, Bytes bytes) { copy_bytes(bytes, add(label, bytes.size()).data()); }
  void add(Label label, const Blob& blob, Bytes prefix = {}) {
    auto out =
        std::copy(prefix.begin(), prefix.end(), add(label, prefix.size() + size_of(blob)).begin());
    for (const Piece& piece : blob) out = std::copy_n(piece->bytes().begin(), piece->size(), out);
  }
  void close() { add(Label::kEnd, 0); }

  // For readers. They throw Malformed.
  std::optional<Item> next() {
    if (rest_.size() < kEmptyBytes) throw Malformed("a round buffer has no end");
    const auto heading = load_unaligned<Heading>(rest_.data());
    if (heading.label == Label::kEnd) return std::nullopt;
    if (heading.size > rest_.size() - kEmptyBytes) throw Malformed("a round buffer has no end");
    return Item{heading.label, step_over(heading.size)};
  }
  std::optional<Bytes> find(Label label) const {
    RoundBuffer rest = *this;
    while (const std::optional<Item> item = rest.next()) {
      if (item->label == label) return item->bytes;
    }
    return std::nullopt;
  }

 private:
  struct Heading {
    std::uint64_t size;
    Label label;
  };

  std::span<std::byte> step_over(std::size_t size) {
    return std::exchange(rest_, rest_.subspan(room_for(size))).subspan(kEmptyBytes, size);
  }

  std::span<std::byte> rest_;  // a multiple of kEmptyBytes
};

// A tally, without its claim, on its way into a round buffer.
class TallyItems {
 public:
  explicit TallyItems(const Tally& tally);  // which must outlast this

  std::size_t room() const;
  void add_to(RoundBuffer& buffer) const;

 private:
  const Tally& tally_;
  std::string collectives_;
};

// Merges the item in, if it is one of a tally's other than its lines. A large part is copied to
// `allocator`, or without one stays in the buffer. Throws Malformed.
void merge(Tally& into, const RoundBuffer::Item& item, Allocator* allocator = nullptr);

// Of a kSources or kMates item.
void for_each_rank(Bytes ranks, auto visit) {
  for (std::size_t at = 0; at + sizeof(Rank) <= ranks.size(); at += sizeof(Rank)) {
    visit(load_unaligned<Rank>(&ranks[at]));
  }
}

}  // namespace polder
