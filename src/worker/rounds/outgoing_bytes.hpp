// The bytes that wait for one destination. They are copied once, into the pieces that will travel.
#pragma once

#include <string>
#include <utility>

#include "model/bytes.hpp"
#include "model/operations.hpp"
#include "worker/rounds/blob_stream.hpp"

namespace polder::worker {

// Pieces are cut at multiples of their largest size, however the bytes came. A replay's parcels are
// compared piece by piece, and it may have got the first bytes from a save.
class OutgoingBytes {
 public:
  void append(Bytes bytes, Allocator& allocator) {
    if (used_ + bytes.size() >= room_.size()) [[unlikely]]
      bytes = make_room(bytes, allocator);
    copy_bytes(bytes, room_.data() + std::exchange(used_, used_ + bytes.size()));
  }
  void append(const auto& header, Bytes values, Allocator& allocator) {
    append(core::bytes_of(header), allocator);
    append(values, allocator);
  }

  std::size_t size() const { return pieces_.size() * kMaxPieceBytes + used_; }

  void write_to(BlobWriter& writer) const {
    for (const Piece& piece : pieces_) writer.write(piece->bytes());
    writer.write(tail());
  }
  void add_to(Blob& blob, Allocator& allocator) const {
    std::ranges::copy(pieces_, std::back_inserter(blob));
    std::ranges::copy(to_blob(tail(), allocator), std::back_inserter(blob));
  }

  // As one string, because a save's control space holds no pieces.
  void save(auto& archive) const {
    archive(std::string(chars_in(to_bytes(pieces_))).append(chars_in(tail())));
  }
  void load(auto& archive) {
    std::string bytes;
    archive(bytes);
    append(bytes_in(bytes), heap());
  }

 private:
  Bytes tail() const { return {room_.data(), used_}; }

  // Both return the bytes that are still to be copied.
  Bytes make_room(Bytes bytes, Allocator& allocator);
  Bytes fill_pieces(Bytes bytes, Allocator& allocator);

  Blob pieces_;
  std::shared_ptr<Buffer> buffer_;  // for the tail
  std::span<std::byte> room_;       // its bytes
  std::size_t used_ = 0;
};

}  // namespace polder::worker
