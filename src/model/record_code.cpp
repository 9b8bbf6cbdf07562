// The form is a record's size, the plain bytes before the first block, a mask of the changed bytes
// for each block, and those bytes.
#include "model/record_code.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>

namespace polder::record_code {
namespace {

using Mask = std::uint16_t;
constexpr std::size_t kBlockBytes = 16;
static_assert(kBlockBytes <= kLeastRecordBytes, "a block is predicted from finished bytes");

// A scattered write is an offset and a value, of 8, 12 or 20 bytes in all. Any multiple will do.
constexpr std::array<std::size_t, 2> kRecordSizes{20, 24};
constexpr std::size_t kSamples = 61;

struct Layout {
  Layout(std::size_t record, std::size_t plain_size)
      : record_bytes(record),
        blocks((plain_size - record) / kBlockBytes),
        head_bytes(plain_size - blocks * kBlockBytes) {}

  std::size_t masks_at() const { return 1 + head_bytes; }
  std::size_t changes_at() const { return masks_at() + blocks * sizeof(Mask); }

  Mask changes_in(Bytes plain, std::size_t block) const {
    const std::byte* bytes = &plain[head_bytes + block * kBlockBytes];
    const __m128i same = _mm_cmpeq_epi8(load_unaligned<__m128i>(bytes),
                                        load_unaligned<__m128i>(bytes - record_bytes));
    return static_cast<Mask>(~_mm_movemask_epi8(same));
  }
  Mask mask_in(Bytes squeezed, std::size_t block) const {
    return load_unaligned<Mask>(&squeezed[masks_at() + block * sizeof(Mask)]);
  }

  std::size_t record_bytes;
  std::size_t blocks;
  std::size_t head_bytes;
};

// The samples are in a row, so that they meet all parts of a record.
std::size_t estimate_size(Bytes plain, const Layout& layout) {
  std::size_t changes = 0;
  for (std::size_t sample = 0; sample < kSamples; ++sample)
    changes += std::popcount(layout.changes_in(plain, (layout.blocks - kSamples) / 2 + sample));
  return layout.changes_at() + changes * layout.blocks / kSamples;
}

}  // namespace

std::optional<Bytes> squeeze(Bytes plain, std::size_t most_bytes, std::span<std::byte> room) {
  if (plain.size() < kRecordSizes.back() + kSamples * kBlockBytes) return std::nullopt;
  const Layout layout(std::ranges::min(kRecordSizes, {},
                                       [&](std::size_t record) {
                                         return estimate_size(plain, {record, plain.size()});
                                       }),
                      plain.size());
  const std::size_t most = std::min(most_bytes, plain.size());
  if (estimate_size(plain, layout) >= most) return std::nullopt;

  room[0] = static_cast<std::byte>(layout.record_bytes);
  copy_bytes(plain.first(layout.head_bytes), &room[1]);
  std::size_t size = layout.changes_at();
  for (std::size_t block = 0; block < layout.blocks && size < most; ++block) {
    const Mask mask = layout.changes_in(plain, block);
    std::memcpy(&room[layout.masks_at() + block * sizeof mask], &mask, sizeof mask);
    const std::byte* bytes = &plain[layout.head_bytes + block * kBlockBytes];
    for (unsigned left = mask; left != 0; left &= left - 1)
      room[size++] = bytes[std::countr_zero(left)];
  }
  return size < most ? std::optional<Bytes>(room.first(size)) : std::nullopt;
}

bool is_squeezed_form(Bytes squeezed, std::size_t plain_size) {
  const auto record = std::to_integer<std::size_t>(squeezed.front());
  if (plain_size < record) return false;
  const Layout layout(record, plain_size);
  std::size_t size = layout.changes_at();
  if (squeezed.size() < size) return false;
  for (std::size_t block = 0; block < layout.blocks; ++block)
    size += std::popcount(layout.mask_in(squeezed, block));
  return squeezed.size() == size;
}

void expand(Bytes squeezed, std::span<std::byte> plain) {
  const Layout layout(std::to_integer<std::size_t>(squeezed.front()), plain.size());
  copy_bytes(squeezed.subspan(1, layout.head_bytes), plain.data());
  const std::byte* change = squeezed.data() + layout.changes_at();
  for (std::size_t block = 0; block < layout.blocks; ++block) {
    std::byte* bytes = &plain[layout.head_bytes + block * kBlockBytes];
    std::memcpy(bytes, bytes - layout.record_bytes, kBlockBytes);
    for (unsigned left = layout.mask_in(squeezed, block); left != 0; left &= left - 1)
      bytes[std::countr_zero(left)] = *change++;
  }
}

}  // namespace polder::record_code
