#include "os/packing.hpp"

#include <lz4.h>

#include <ranges>
#include <utility>

#include "model/operations.hpp"

namespace polder {
namespace {

using Size = std::uint32_t;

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

// It travels under the digest of what it stands for.
Piece standing_for(const Buffer& original, Piece piece) {
  if (const std::optional<Digest> digest = original.known_digest()) piece->adopt_digest(*digest);
  return piece;
}

Piece shrunk(const Piece& piece) {
  if (!has_many_zeros(piece->bytes())) return piece;
  std::string room(piece->size() - piece->size() / kLeastGainShare, '\0');
  room.resize(LZ4_compress_fast(chars_in(piece->bytes()).data(), room.data(),
                                static_cast<int>(piece->size()), static_cast<int>(room.size()),
                                kAcceleration));
  return room.empty() ? piece : standing_for(*piece, to_blob(bytes_in(room)).front());
}

// Null if it does not come to that size.
Piece expanded(const Piece& piece, Size size, Allocator& allocator) {
  if (size == piece->size()) return piece;
  if (size < piece->size() || size > kMaxPieceBytes) return nullptr;
  const std::shared_ptr<Buffer> whole = allocator.allocate(size);
  const int made = LZ4_decompress_safe(chars_in(piece->bytes()).data(),
                                       reinterpret_cast<char*>(whole->bytes().data()),
                                       static_cast<int>(piece->size()), static_cast<int>(size));
  return std::cmp_equal(made, size) ? standing_for(*piece, whole) : nullptr;
}

}  // namespace

Frame pack(Frame frame) {
  for (Piece& piece : frame.attachments) {
    frame.header += chars_in(core::bytes_of(static_cast<Size>(piece->size())));
    piece = shrunk(piece);
  }
  return frame;
}

std::optional<Frame> unpack(Frame frame, Allocator& allocator) {
  for (Piece& piece : frame.attachments | std::views::reverse) {
    if (frame.header.size() < sizeof(Size)) return std::nullopt;
    const auto size = load_unaligned<Size>(bytes_in(frame.header).last(sizeof(Size)).data());
    frame.header.resize(frame.header.size() - sizeof(Size));
    piece = expanded(piece, size, allocator);
    if (!piece) return std::nullopt;
  }
  return frame;
}

}  // namespace polder
