#include "os/packing.hpp"

#include <blosc.h>

#include <utility>

#include "model/codec.hpp"
#include "model/ids.hpp"

namespace polder {
namespace {

// With more than 1, the bytes of each value of this size are first sorted by their place in it.
constexpr std::size_t kValueBytes = sizeof(float);

struct Original {
  std::uint32_t size = 0;
  std::optional<Digest> digest;
  POLDER_FIELDS(size, digest)
};

// Null if it does not shrink.
Piece shrink(const Buffer& piece) {
  thread_local std::vector<std::byte> room(kMaxPieceBytes);
  const int size = blosc_compress_ctx(5, kValueBytes > 1 ? BLOSC_SHUFFLE : BLOSC_NOSHUFFLE,
                                      kValueBytes, piece.size(), piece.bytes().data(), room.data(),
                                      piece.size() - 1, "lz4", 0, 1);
  return size > 0 ? to_blob(std::span(room).first(size)).front() : nullptr;
}

}  // namespace

Frame pack(Frame frame) {
  std::vector<Original> originals;
  for (Piece& piece : frame.attachments) {
    originals.push_back({static_cast<std::uint32_t>(piece->size()), piece->known_digest()});
    if (Piece packed = shrink(*piece)) piece = std::move(packed);
  }
  frame.header = encode(std::pair(std::move(frame.header), std::move(originals))).header;
  return frame;
}

Frame unpack(Frame frame, Allocator& allocator) {
  auto [header, originals] = decode<std::pair<std::string, std::vector<Original>>>(frame.header);
  if (originals.size() != frame.attachments.size()) throw Malformed("a frame is badly packed");
  for (std::size_t at = 0; at < originals.size(); ++at) {
    Piece& piece = frame.attachments[at];
    const auto& [size, digest] = originals[at];
    if (piece->size() == size) continue;
    const auto whole = allocator.allocate(std::min<std::size_t>(size, kMaxPieceBytes));
    const int unpacked =
        blosc_decompress_ctx(piece->bytes().data(), whole->bytes().data(), whole->size(), 1);
    if (std::cmp_not_equal(unpacked, size)) throw Malformed("a piece is badly packed");
    if (digest) whole->adopt_digest(*digest);
    piece = whole;
  }
  return {std::move(header), std::move(frame.attachments)};
}

}  // namespace polder
