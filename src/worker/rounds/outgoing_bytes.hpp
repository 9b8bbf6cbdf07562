// The bytes that wait for one destination. They are copied once, into the pieces that will travel.
#pragma once

#include <string>
#include <utility>

#include "model/bytes.hpp"
#include "model/operations.hpp"
#include "worker/parallel.hpp"
#include "worker/rounds/blob_stream.hpp"

namespace polder::worker {

// Pieces are cut at multiples of their largest size, however the bytes came. A replay's parcels are
// compared piece by piece, and it may have got the first bytes from a save.
class OutgoingBytes {
 public:
  void append(Bytes bytes, Allocator& allocator) {
    if (used_ + bytes.size() >= kMaxPieceBytes) bytes = fill_pieces(bytes, allocator);
    if (used_ + bytes.size() > room_.size()) {
      room_.resize(std::min(2 * (used_ + bytes.size()), kMaxPieceBytes));
    }
    copy_bytes(bytes, room_.data() + std::exchange(used_, used_ + bytes.size()));
  }

  template <class Header>
  [[gnu::always_inline]] void append(const Header& header, Bytes values, Allocator& allocator) {
    const std::size_t end = used_ + sizeof header + values.size();
    if (end >= room_.size()) [[unlikely]] {
      append(core::bytes_of(header), allocator);
      return append(values, allocator);
    }
    std::byte* to = room_.data() + std::exchange(used_, end);
    std::memcpy(to, &header, sizeof header);
    std::memcpy(to + sizeof header, values.data(), values.size());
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

  // Returns the bytes that are left over.
  Bytes fill_pieces(Bytes bytes, Allocator& allocator) {
    std::vector<std::shared_ptr<Buffer>> pieces((used_ + bytes.size()) / kMaxPieceBytes);
    for (auto& piece : pieces) piece = allocator.allocate_cold();
    pieces.front()->warm();
    copy_bytes(tail(), pieces.front()->bytes().data());
    for_each_in_parallel(pieces.size(), kMaxPieceBytes, [&](std::size_t i) {
      pieces[i]->warm();
      const auto room = pieces[i]->bytes().subspan(i == 0 ? used_ : 0);
      const std::size_t end = (i + 1) * kMaxPieceBytes - used_;
      copy_bytes(bytes.first(end).last(room.size()), room.data());
    });
    pieces_.insert(pieces_.end(), pieces.begin(), pieces.end());
    return bytes.subspan(pieces.size() * kMaxPieceBytes - std::exchange(used_, 0));
  }

  Blob pieces_;
  std::vector<std::byte> room_;  // for the tail
  std::size_t used_ = 0;
};

}  // namespace polder::worker
