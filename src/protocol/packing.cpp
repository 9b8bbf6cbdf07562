#include "protocol/packing.hpp"

#include <lz4.h>

#include "model/operations.hpp"

namespace polder {
namespace {

// It is prime, so that the samples do not keep in step with an array's rows.
constexpr std::size_t kSampleGapBytes = 509 * sizeof(std::uint64_t);
constexpr std::size_t kLeastGainShare = 6;

// LZ4 then hurries over all but long matches.
constexpr int kAcceleration = 32;

bool has_many_zeros(Bytes bytes) {
  std::size_t zeros = 0;
  for (std::size_t at = 0; at + kSampleGapBytes <= bytes.size(); at += kSampleGapBytes) {
    zeros += load_unaligned<std::uint64_t>(&bytes[at]) == 0 ? kSampleGapBytes : 0;
  }
  return zeros * kLeastGainShare > bytes.size();
}

}  // namespace

Packed pack(Piece piece) {
  if (!has_many_zeros(piece->bytes())) return {std::move(piece)};
  const auto size = static_cast<int>(piece->size());
  std::string room(size - size / kLeastGainShare, '\0');
  room.resize(LZ4_compress_fast(chars_in(piece->bytes()).data(), room.data(), size,
                                static_cast<int>(room.size()), kAcceleration));
  if (room.empty()) return {std::move(piece)};
  return {to_blob(bytes_in(room)).front(), static_cast<std::uint32_t>(size)};
}

Piece unpack(const Packed& packed, Allocator& allocator) {
  if (packed.unpacked_size == 0) return packed.bytes;
  if (packed.unpacked_size > kMaxPieceBytes) return nullptr;
  const auto size = static_cast<int>(packed.unpacked_size);
  const std::shared_ptr<Buffer> piece = allocator.allocate(packed.unpacked_size);
  const int made = LZ4_decompress_safe(chars_in(packed.bytes->bytes()).data(),
                                       reinterpret_cast<char*>(piece->bytes().data()),
                                       static_cast<int>(packed.bytes->size()), size);
  return made == size ? piece : nullptr;
}

}  // namespace polder
