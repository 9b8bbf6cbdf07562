// Words are taken as integers, in blocks of eight. A block's errors are turned into bit planes, so
// that byte n holds bit n of each, and the planes above its width are zero and are dropped.
// The form is a Grain, the plain bytes before the first block and after the last, each block's
// width, the planes of all blocks, and padding.
#include "model/squeeze.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "model/record_code.hpp"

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

// Each lane is a square of 8 by 8 bits.
__m128i transposed(__m128i squares) {
  const auto swap = [&](int distance, std::int64_t mask) {
    const __m128i differing = (squares ^ _mm_srli_epi64(squares, distance)) & _mm_set1_epi64x(mask);
    squares ^= differing ^ _mm_slli_epi64(differing, distance);
  };
  swap(7, 0x00aa00aa00aa00aa);
  swap(14, 0x0000cccc0000cccc);
  swap(28, 0x00000000f0f0f0f0);
  return squares;
}

template <class Word>
class Block {
 public:
  static constexpr std::size_t kBytes = kWordsInBlock * sizeof(Word);

  // The errors are differences of that order, with the sign in the lowest bit.
  static Block errors_at(const std::byte* words, std::size_t order) {
    Block block;
    for (Vector& errors : block.vectors_) {
      const auto back = [&](std::size_t count) {
        return load_unaligned<Vector>(words - count * sizeof(Word));
      };
      errors = order == 1   ? back(0) - back(1)
               : order == 2 ? back(0) + back(2) - 2 * back(1)
                            : back(0) - back(3) + 3 * (back(2) - back(1));
      errors = (errors << 1) ^ -(errors >> (kBytes - 1));
      words += sizeof(Vector);
    }
    return block;
  }

  static Block from_planes(const std::byte* planes, std::size_t width) {
    Block block;
    for (std::size_t at = 0; at < kVectors; ++at) {
      const auto mask = load_unaligned<__m128i>(std::as_bytes(std::span(kMasks)).data() +
                                                kPaddingBytes - width + at * sizeof(Vector));
      const __m128i kept = load_unaligned<__m128i>(planes + at * sizeof(Vector)) & mask;
      block.vectors_[at] = Vector(transposed(kept));
    }
    block.gather_every(kWordsInBlock);
    for (Vector& errors : block.vectors_) errors = (errors >> 1) ^ -(errors & 1);
    return block;
  }

  std::size_t width() const {
    Vector any{};
    for (const Vector& errors : vectors_) any |= errors;
    std::uint64_t bits = __m128i(any)[0] | __m128i(any)[1];
    if constexpr (sizeof(Word) < sizeof bits) bits = static_cast<Word>(bits | bits >> kBytes);
    return std::bit_width(bits);
  }

  void write_planes(std::byte* out) {
    gather_every(sizeof(Word));
    for (const Vector& squares : vectors_) {
      _mm_storeu_si128(reinterpret_cast<__m128i*>(out), transposed(__m128i(squares)));
      out += sizeof(Vector);
    }
  }

  Word operator[](std::size_t at) const { return vectors_[at / kLanes][at % kLanes]; }

 private:
  using Vector [[gnu::vector_size(sizeof(__m128i))]] = Word;
  static constexpr std::size_t kLanes = sizeof(__m128i) / sizeof(Word);
  static constexpr std::size_t kVectors = kWordsInBlock / kLanes;

  // Brings together the bytes that are so far apart, by interleaving the block's two halves.
  void gather_every(std::size_t stride) {
    for (; stride < kBytes; stride *= 2) {
      const Block old = *this;
      for (std::size_t at = 0; at < kVectors / 2; ++at) {
        const auto first = __m128i(old.vectors_[at]);
        const auto second = __m128i(old.vectors_[at + kVectors / 2]);
        vectors_[2 * at] = Vector(_mm_unpacklo_epi8(first, second));
        vectors_[2 * at + 1] = Vector(_mm_unpackhi_epi8(first, second));
      }
    }
  }

  Vector vectors_[kVectors];  // NOLINT(*-avoid-c-arrays): a template would drop the attribute
};

auto with_word(Grain grain, auto task) {
  return grain.word_bytes == 4 ? task(std::uint32_t{}) : task(std::uint64_t{});
}

// The samples are unevenly spaced, so that they do not keep in step with an array's rows.
std::size_t estimate_size(Bytes plain, Grain grain) {
  constexpr std::uint32_t kGoldenRatio = 0x9e3779b9;
  const std::size_t blocks = grain.blocks(plain.size());
  std::size_t widths = 0;
  with_word(grain, [&]<class Word>(Word) {
    for (std::uint32_t sample = 1; sample <= kSamples; ++sample) {
      const std::size_t block = blocks * (sample * kGoldenRatio) >> 32;
      widths += Block<Word>::errors_at(&plain[grain.head_bytes() + block * Block<Word>::kBytes],
                                       grain.order)
                    .width();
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
    Block<Word> block = Block<Word>::errors_at(words, order);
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
  for (const std::byte width : widths) {
    const auto bits = std::to_integer<std::size_t>(width);
    const Block<Word> errors = bits > 0 ? Block<Word>::from_planes(planes, bits) : Block<Word>{};
    planes += bits;
    for (std::size_t at = 0; at < kWordsInBlock; ++at, words += sizeof word) {
      bend = errors[at] + (kOrder == 3 ? bend : 0);
      slope = bend + (kOrder >= 2 ? slope : 0);
      word += slope;
      std::memcpy(words, &word, sizeof word);
    }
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
    constexpr std::array kByOrder{expand_blocks<Word, 1>, expand_blocks<Word, 2>,
                                  expand_blocks<Word, 3>};
    kByOrder.at(grain.order - 1)(widths_in(squeezed, grain, plain.size()),
                                 plain.data() + head.size());
  });
}

}  // namespace polder
