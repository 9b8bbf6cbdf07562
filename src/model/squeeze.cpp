// Words are taken as integers, in blocks of eight. A block's errors are turned into bit planes, so
// that byte n holds bit n of each, and the planes above its width are zero and are dropped.
// The form is a Grain, the plain bytes before the first block and after the last, each block's
// width, the planes of all blocks, and padding.
#include "model/squeeze.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <utility>

#include "model/record_code.hpp"
#include "model/wide_vectors.hpp"

namespace polder {
namespace {

constexpr std::size_t kWordsInBlock = 8;
constexpr std::size_t kPredictors = 3;
constexpr std::size_t kPaddingBytes = kWordsInBlock * sizeof(std::uint64_t);  // blocks move whole
constexpr std::size_t kSamples = 31;

struct Grain {
  std::uint8_t word_bytes = 0;
  std::uint8_t offset_bytes = 0;
  std::uint8_t order = kPredictors;  // of the differences. High ones magnify noise.

  std::size_t block_bytes() const { return kWordsInBlock * word_bytes; }
  std::size_t head_bytes() const { return offset_bytes + kPredictors * word_bytes; }
  std::size_t blocks(std::size_t size) const { return (size - head_bytes()) / block_bytes(); }
  std::size_t tail_bytes(std::size_t size) const { return (size - head_bytes()) % block_bytes(); }

  // All of the form but the planes.
  std::size_t fixed_bytes(std::size_t size) const {
    return sizeof(Grain) + head_bytes() + tail_bytes(size) + blocks(size) + kPaddingBytes;
  }
};

// Ones and then zeros.
constexpr auto kMasks = [] {
  std::array<std::uint8_t, 2 * kPaddingBytes> masks{};
  for (std::size_t at = 0; at < kPaddingBytes; ++at) masks[at] = 0xff;
  return masks;
}();

constexpr std::size_t kVectorBytes = 32;
using Squares [[gnu::vector_size(kVectorBytes)]] = std::uint64_t;  // of 8 by 8 bits
using Octets [[gnu::vector_size(kVectorBytes)]] = std::uint8_t;

void transpose(Squares& squares) {
  const auto swap = [&](int distance, std::uint64_t mask) {
    const Squares differing = (squares ^ squares >> distance) & mask;
    squares ^= differing ^ differing << distance;
  };
  swap(7, 0x00aa00aa00aa00aa);
  swap(14, 0x0000cccc0000cccc);
  swap(28, 0x00000000f0f0f0f0);
}

// Brings together the bytes that are so far apart.
template <std::size_t kStride>
void gather_every(Squares& bytes) {
  constexpr std::size_t kRun = kVectorBytes / kStride;
  [&]<std::size_t... kAt>(std::index_sequence<kAt...>) {
    bytes = Squares(__builtin_shufflevector(Octets(bytes), Octets(bytes),
                                            kAt % kRun * kStride + kAt / kRun...));
  }
  (std::make_index_sequence<kVectorBytes>());
}

template <class Word>
class Block {
 public:
  static constexpr std::size_t kBytes = kWordsInBlock * sizeof(Word);

  // The errors are differences of that order, with the sign in the lowest bit.
  void set_to_errors_at(const std::byte* words, std::size_t order) {
    for (Squares& vector : vectors_) {
      const auto back = [&](std::size_t count) {
        return reinterpret_cast<const Unaligned*>(words - count * sizeof(Word));
      };
      const Words errors =
          order == 1   ? back(0)->words - back(1)->words
          : order == 2 ? back(0)->words + back(2)->words - 2 * back(1)->words
                       : back(0)->words - back(3)->words + 3 * (back(2)->words - back(1)->words);
      vector = Squares((errors << 1) ^ -(errors >> (kBytes - 1)));
      words += kVectorBytes;
    }
  }

  void read_planes(const std::byte* planes, std::size_t width) {
    const auto* masks = reinterpret_cast<const Unaligned*>(&kMasks[kPaddingBytes - width]);
    for (std::size_t at = 0; at < kVectors; ++at) {
      vectors_[at] =
          Squares(reinterpret_cast<const Unaligned*>(planes)[at].words & masks[at].words);
      transpose(vectors_[at]);
      gather_every<kWordsInBlock>(vectors_[at]);
    }
    if constexpr (kVectors == 2) {
      const auto low = Halves(vectors_[0]);
      const auto high = Halves(vectors_[1]);
      vectors_[0] = Squares(__builtin_shufflevector(low, high, 0, 8, 1, 9, 2, 10, 3, 11));
      vectors_[1] = Squares(__builtin_shufflevector(low, high, 4, 12, 5, 13, 6, 14, 7, 15));
    }
    for (Squares& vector : vectors_) vector = Squares((Words(vector) >> 1) ^ -(Words(vector) & 1));
  }

  std::size_t width() const {
    const Squares any = vectors_[0] | vectors_[kVectors - 1];
    const auto pair =
        __builtin_shufflevector(any, any, 0, 1) | __builtin_shufflevector(any, any, 2, 3);
    std::uint64_t bits = pair[0] | pair[1];
    if constexpr (sizeof(Word) < sizeof bits) bits = static_cast<Word>(bits | bits >> kBytes);
    return std::bit_width(bits);
  }

  void write_planes(std::byte* out) {
    if constexpr (kVectors == 2) {
      const auto first = Halves(vectors_[0]);
      const auto second = Halves(vectors_[1]);
      vectors_[0] = Squares(__builtin_shufflevector(first, second, 0, 2, 4, 6, 8, 10, 12, 14));
      vectors_[1] = Squares(__builtin_shufflevector(first, second, 1, 3, 5, 7, 9, 11, 13, 15));
    }
    for (std::size_t at = 0; at < kVectors; ++at) {
      gather_every<sizeof(std::uint32_t)>(vectors_[at]);
      transpose(vectors_[at]);
    }
    write(out);
  }

  void write(std::byte* out) const {
    for (std::size_t at = 0; at < kVectors; ++at)
      reinterpret_cast<Unaligned*>(out)[at].words = Words(vectors_[at]);
  }

 private:
  using Words [[gnu::vector_size(kVectorBytes)]] = Word;
  struct [[gnu::packed, gnu::may_alias]] Unaligned {
    Words words;
  };
  using Halves [[gnu::vector_size(kVectorBytes)]] = std::uint32_t;  // of long words
  static constexpr std::size_t kVectors = kBytes / kVectorBytes;

  Squares vectors_[kVectors]{};  // NOLINT(*-avoid-c-arrays): a template would drop the attribute
};

auto with_word(Grain grain, auto task) {
  return with_wide_vectors(
      [&] { return grain.word_bytes == 4 ? task(std::uint32_t{}) : task(std::uint64_t{}); });
}

// The samples are unevenly spaced, so that they do not keep in step with an array's rows.
std::size_t estimate_size(Bytes plain, Grain grain) {
  constexpr std::uint32_t kGoldenRatio = 0x9e3779b9;
  const std::size_t blocks = grain.blocks(plain.size());
  std::size_t widths = 0;
  with_word(grain, [&]<class Word>(Word) {
    for (std::uint32_t sample = 1; sample <= kSamples; ++sample) {
      const std::size_t block = blocks * (sample * kGoldenRatio) >> 32;
      Block<Word> errors;
      errors.set_to_errors_at(&plain[grain.head_bytes() + block * Block<Word>::kBytes],
                              grain.order);
      widths += errors.width();
    }
  });
  return grain.fixed_bytes(plain.size()) + widths * blocks / kSamples;
}

std::optional<Grain> best_grain(Bytes plain, std::size_t most_bytes) {
  if (plain.size() < 2 * kPaddingBytes) return std::nullopt;
  Grain best;
  std::size_t least = std::numeric_limits<std::size_t>::max();
  const auto consider = [&](Grain grain) {
    const std::size_t size = estimate_size(plain, grain);
    if (size < least) best = grain;
    least = std::min(least, size);
  };
  for (const std::uint8_t word_bytes : {4, 8}) {
    for (Grain grain{word_bytes}; grain.offset_bytes < word_bytes; ++grain.offset_bytes) {
      consider(grain);
    }
  }
  for (const std::uint8_t order : {2, 1}) consider({best.word_bytes, best.offset_bytes, order});
  return least < most_bytes ? std::optional(best) : std::nullopt;
}

// Returns the end of the planes, which follow the widths.
template <class Word>
std::byte* squeeze_blocks(const std::byte* words, std::size_t order, std::span<std::byte> widths) {
  std::byte* planes = widths.data() + widths.size();
  for (std::byte& width : widths) {
    Block<Word> block;
    block.set_to_errors_at(words, order);
    const std::size_t bits = block.width();
    width = static_cast<std::byte>(bits);
    if (bits > 0) block.write_planes(planes);
    planes += bits;
    words += Block<Word>::kBytes;
  }
  return planes;
}

template <class Word, std::size_t kOrder>
void expand_blocks(Bytes widths, std::byte* words) {
  const auto back = [&](std::size_t count) {
    return load_unaligned<Word>(words - count * sizeof(Word));
  };
  Word word = back(1);
  Word slope = word - back(2);
  Word bend = slope - (back(2) - back(3));
  const std::byte* planes = widths.data() + widths.size();
  std::byte* end = words;
  for (const std::byte width : widths) {
    const auto bits = std::to_integer<std::size_t>(width);
    Block<Word> errors;
    if (bits > 0) errors.read_planes(planes, bits);
    planes += bits;
    errors.write(std::exchange(end, end + Block<Word>::kBytes));
  }
#pragma GCC unroll 8
  for (; words < end; words += sizeof word) {
    bend = load_unaligned<Word>(words) + (kOrder == 3 ? bend : 0);
    slope = bend + (kOrder >= 2 ? slope : 0);
    word += slope;
    std::memcpy(words, &word, sizeof word);
  }
}

bool is_of_records(Grain grain) { return grain.word_bytes >= record_code::kLeastRecordBytes; }

Bytes widths_in(Bytes squeezed, Grain grain, std::size_t plain_size) {
  return squeezed.subspan(sizeof grain + grain.head_bytes() + grain.tail_bytes(plain_size),
                          grain.blocks(plain_size));
}

}  // namespace

std::size_t most_squeezed_size(std::size_t plain_size) {
  return sizeof(Grain) + plain_size + plain_size / Block<std::uint32_t>::kBytes + kPaddingBytes;
}

std::optional<Bytes> squeeze(Bytes plain, std::size_t most_bytes, std::span<std::byte> room) {
  const std::optional<Grain> grain = best_grain(plain, most_bytes);
  // The other code is slower, so it must do much better.
  if (!grain || estimate_size(plain, *grain) > plain.size() / 4 * 3) {
    const auto form = record_code::squeeze(plain, std::min(most_bytes, plain.size() / 2), room);
    if (form || !grain) return form;
  }
  std::byte* next = room.data();
  for (const Bytes part : {std::as_bytes(std::span(&*grain, 1)), plain.first(grain->head_bytes()),
                           plain.last(grain->tail_bytes(plain.size()))}) {
    copy_bytes(part, next);
    next += part.size();
  }
  next = with_word(*grain, [&]<class Word>(Word) {
    return squeeze_blocks<Word>(&plain[grain->head_bytes()], grain->order,
                                {next, grain->blocks(plain.size())});
  });
  const Bytes form(room.data(), std::fill_n(next, kPaddingBytes, std::byte{}));
  return form.size() < most_bytes ? std::optional(form) : std::nullopt;
}

bool is_squeezed_form(Bytes squeezed, std::size_t plain_size) {
  if (squeezed.size() < sizeof(Grain)) return false;
  const auto grain = load_unaligned<Grain>(squeezed.data());
  if (is_of_records(grain)) return record_code::is_squeezed_form(squeezed, plain_size);
  if (grain.word_bytes != 4 && grain.word_bytes != 8) return false;
  if (grain.order < 1 || grain.order > kPredictors) return false;
  if (plain_size < grain.head_bytes()) return false;
  std::size_t size = grain.fixed_bytes(plain_size);
  if (squeezed.size() < size) return false;
  std::byte widest{};
  for (const std::byte width : widths_in(squeezed, grain, plain_size)) {
    size += std::to_integer<std::size_t>(width);
    widest = std::max(widest, width);
  }
  return squeezed.size() == size && std::to_integer<std::size_t>(widest) <= grain.block_bytes();
}

void expand(Bytes squeezed, std::span<std::byte> plain) {
  const auto grain = load_unaligned<Grain>(squeezed.data());
  if (is_of_records(grain)) return record_code::expand(squeezed, plain);
  const Bytes head = squeezed.subspan(sizeof grain, grain.head_bytes());
  const Bytes tail = squeezed.subspan(sizeof grain + head.size(), grain.tail_bytes(plain.size()));
  copy_bytes(head, plain.data());
  copy_bytes(tail, plain.last(tail.size()).data());
  with_word(grain, [&]<class Word>(Word) {
    const Bytes widths = widths_in(squeezed, grain, plain.size());
    std::byte* const words = plain.data() + head.size();
    if (grain.order == 1) expand_blocks<Word, 1>(widths, words);
    if (grain.order == 2) expand_blocks<Word, 2>(widths, words);
    if (grain.order == 3) expand_blocks<Word, 3>(widths, words);
  });
}

}  // namespace polder
