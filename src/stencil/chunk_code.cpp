#include "stencil/chunk_code.hpp"

#include <bit>
#include <cmath>
#include <utility>

#include "model/squeeze.hpp"
#include "model/wide_vectors.hpp"

namespace polder::stencil {
namespace {

using Size = std::uint32_t;
using Exponent = std::int8_t;

constexpr Exponent kNotScaled = std::numeric_limits<Exponent>::min();

// Longer integers would hold more noise than the floats' own bits do.
constexpr int kMostIntegerBits = 27;

// Beyond this the scales themselves would not be normal floats.
constexpr int kMostExponent = 90;

// Until this thread's next use of the same kind.
enum class Use : std::uint8_t { kTurned, kSqueezed };
std::span<std::byte> scratch(Use use, std::size_t size) {
  thread_local std::array<std::vector<std::byte>, 2> memory;
  std::vector<std::byte>& bytes = memory.at(static_cast<std::size_t>(use));
  if (bytes.size() < size) bytes.resize(size);
  return std::span(bytes).first(size);
}

// The memory is a vector's, so it is aligned, and it has no other type.
template <class Word>
std::span<Word> words_in(std::span<std::byte> bytes) {
  return {reinterpret_cast<Word*>(bytes.data()), bytes.size() / sizeof(Word)};
}

std::uint32_t to_integer(std::uint32_t bits, float scale) {
  return static_cast<std::int32_t>(std::bit_cast<float>(bits) * scale);
}

std::uint32_t to_float(std::uint32_t integer, float unit) {
  return std::bit_cast<std::uint32_t>(static_cast<float>(static_cast<std::int32_t>(integer)) *
                                      unit);
}

// The largest power of two of which all words, taken as floats, are short multiples.
Exponent common_unit(std::span<const std::uint32_t> words) {
  std::int32_t greatest = 0;
  for (const std::uint32_t bits : words) {
    greatest = std::max(greatest, static_cast<std::int32_t>(bits & 0x7fffffff));
  }
  const int above = (greatest >> 23) - 126;
  if (std::abs(above) > kMostExponent) return kNotScaled;
  const int finest = above - kMostIntegerBits;
  const float unit = std::ldexp(1.0F, finest);
  std::uint32_t any = 0;
  std::uint32_t lost = 0;
  for (const std::uint32_t bits : words) {
    const std::uint32_t integer = to_integer(bits, 1 / unit);
    any |= integer;
    lost |= bits ^ to_float(integer, unit);
  }
  return lost == 0 ? static_cast<Exponent>(finest + std::countr_zero(any)) : kNotScaled;
}

template <class Word>
void transpose(std::span<Word> words, Index rows, Index columns) {
  constexpr Index kTogether = 16;  // rows, so that both sides move whole lines
  const std::span<Word> turned = words_in<Word>(scratch(Use::kTurned, words.size_bytes()));
  for (Index first = 0; first < rows; first += kTogether) {
    const Index end = std::min(rows, first + kTogether);
    for (Index column = 0; column < columns; ++column) {
      for (Index row = first; row < end; ++row)
        turned[column * rows + row] = words[row * columns + column];
    }
  }
  std::copy(turned.begin(), turned.end(), words.begin());
}

template <class Word>
void add_to(Word* __restrict words, const Word* __restrict others, Index count, bool subtracts) {
  for (Index at = 0; at < count; ++at) words[at] += subtracts ? -others[at] : others[at];
}

// A value is predicted from those before it, which fails at the start of a row. So a chunk with
// short rows travels column by column.
template <class Word>
void take_differences(const ChunkShape& shape, std::span<Word> words) {
  const Index count = shape.rows * shape.columns;
  const auto [runs, length] = std::minmax(shape.rows, shape.columns);
  if (shape.buffers == 2) add_to(&words[count], words.data(), count, true);
  for (; !words.empty(); words = words.subspan(count)) {
    if (shape.rows > shape.columns) transpose(words.first(count), shape.rows, shape.columns);
    for (Index run = runs - 1; run > 0; --run) {
      add_to(&words[run * length], &words[(run - 1) * length], length, true);
    }
  }
}

template <class Word>
void undo_differences(const ChunkShape& shape, std::span<Word> all) {
  const Index count = shape.rows * shape.columns;
  const auto [runs, length] = std::minmax(shape.rows, shape.columns);
  for (std::span<Word> words = all; !words.empty(); words = words.subspan(count)) {
    for (Index run = 1; run < runs; ++run) {
      add_to(&words[run * length], &words[(run - 1) * length], length, false);
    }
    if (shape.rows > shape.columns) transpose(words.first(count), runs, length);
  }
  if (shape.buffers == 2) add_to(&all[count], all.data(), count, false);
}

void with_words(const ChunkShape& shape, std::span<std::byte> cells, auto task) {
  if (shape.element_bytes == 4) task(words_in<std::uint32_t>(cells));
  if (shape.element_bytes == 8) task(words_in<std::uint64_t>(cells));
}

// Turns the values into small integers, and returns the unit that floats were counted in.
Exponent flatten(const ChunkShape& shape, std::span<std::byte> cells) {
  const Exponent exponent = shape.element_bytes == sizeof(float)
                                ? common_unit(words_in<std::uint32_t>(cells))
                                : kNotScaled;
  if (exponent != kNotScaled) {
    const float scale = std::ldexp(1.0F, -exponent);
    for (std::uint32_t& word : words_in<std::uint32_t>(cells)) word = to_integer(word, scale);
  }
  with_words(shape, cells, [&](auto words) { take_differences(shape, words); });
  return exponent;
}

void unflatten(const ChunkShape& shape, std::span<std::byte> cells, Exponent exponent) {
  with_words(shape, cells, [&](auto words) { undo_differences(shape, words); });
  if (exponent == kNotScaled) return;
  const float unit = std::ldexp(1.0F, exponent);
  for (std::uint32_t& word : words_in<std::uint32_t>(cells)) word = to_float(word, unit);
}

void append(std::vector<std::byte>& form, Bytes bytes) {
  form.insert(form.end(), bytes.begin(), bytes.end());
}

Bytes take_buffer(Bytes& form) {
  POLDER_ASSERT(form.size() >= sizeof(Size));
  const auto size = load_unaligned<Size>(form.data());
  POLDER_ASSERT(form.size() >= sizeof(Size) + size);
  return std::exchange(form, form.subspan(sizeof(Size) + size)).subspan(sizeof(Size), size);
}

}  // namespace

bool is_all_zeros(Bytes bytes) {
  return bytes.front() == std::byte{} &&
         std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

void encode_chunk(const ChunkShape& shape, std::span<std::byte> cells,
                  std::vector<std::byte>& form) {
  const Exponent exponent =
      is_all_zeros(cells) ? kNotScaled : with_wide_vectors([&] { return flatten(shape, cells); });
  form = {static_cast<std::byte>(exponent)};
  for (; !cells.empty(); cells = cells.subspan(shape.buffer_bytes())) {
    const Bytes plain = cells.first(shape.buffer_bytes());
    const auto room = scratch(Use::kSqueezed, most_squeezed_size(plain.size()));
    const Bytes bytes =
        is_all_zeros(plain) ? Bytes{} : squeeze(plain, plain.size(), room).value_or(plain);
    append(form, core::bytes_of(static_cast<Size>(bytes.size())));
    append(form, bytes);
  }
}

std::size_t length_of_form(const ChunkShape& shape, Bytes forms) {
  POLDER_ASSERT(!forms.empty());
  Bytes rest = forms.subspan(sizeof(Exponent));
  for (std::size_t buffer = 0; buffer < shape.buffers; ++buffer) take_buffer(rest);
  return forms.size() - rest.size();
}

void decode_chunk(const ChunkShape& shape, Bytes form, std::span<std::byte> cells) {
  const auto exponent = load_unaligned<Exponent>(form.data());
  form = form.subspan(sizeof exponent);
  bool has_values = false;
  for (auto rest = cells; !rest.empty(); rest = rest.subspan(shape.buffer_bytes())) {
    const std::span<std::byte> plain = rest.first(shape.buffer_bytes());
    const Bytes bytes = take_buffer(form);
    has_values |= !bytes.empty();
    if (bytes.empty()) {
      std::memset(plain.data(), 0, plain.size());
    } else if (bytes.size() == plain.size()) {
      copy_bytes(bytes, plain.data());
    } else {
      POLDER_ASSERT(is_squeezed_form(bytes, plain.size()));
      expand(bytes, plain);
    }
  }
  if (has_values) with_wide_vectors([&] { unflatten(shape, cells, exponent); });
}

}  // namespace polder::stencil
