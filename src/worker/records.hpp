// The bytes that wait for one destination. They are copied once, into the pieces that will travel.
#pragma once

#include <string>
#include <utility>

#include "model/bytes.hpp"
#include "model/operations.hpp"
#include "worker/parallel.hpp"

namespace polder::worker {

// Pieces are cut at multiples of their largest size, however the bytes came. A replay's parcels are
// compared piece by piece, and it may have got the first bytes from a save.
class Records {
 public:
  void append(Bytes bytes, Allocator& allocator) {
    if (tail_.size() + bytes.size() >= kMaxPieceBytes) bytes = fill_pieces(bytes, allocator);
    tail_ += chars_in(bytes);
  }

  bool empty() const { return pieces_.empty() && tail_.empty(); }

  void add_to(Blob& blob, Allocator& allocator) const {
    std::ranges::copy(pieces_, std::back_inserter(blob));
    std::ranges::copy(to_blob(bytes_in(tail_), allocator), std::back_inserter(blob));
  }

  // As one string, because a save's control space holds no pieces.
  void save(auto& archive) const { archive(std::string(chars_in(to_bytes(pieces_))) + tail_); }
  void load(auto& archive) {
    std::string bytes;
    archive(bytes);
    append(bytes_in(bytes), heap());
  }

 private:
  // Returns the bytes that are left over.
  Bytes fill_pieces(Bytes bytes, Allocator& allocator) {
    std::vector<std::shared_ptr<Buffer>> pieces((tail_.size() + bytes.size()) / kMaxPieceBytes);
    for (auto& piece : pieces) piece = allocator.allocate_cold();
    copy_bytes(bytes_in(tail_), pieces.front()->bytes().data());
    for_each_in_parallel(pieces.size(), kMaxPieceBytes, [&](std::size_t i) {
      pieces[i]->warm();
      const auto room = pieces[i]->bytes().subspan(i == 0 ? tail_.size() : 0);
      const std::size_t end = (i + 1) * kMaxPieceBytes - tail_.size();
      copy_bytes(bytes.first(end).last(room.size()), room.data());
    });
    pieces_.insert(pieces_.end(), pieces.begin(), pieces.end());
    return bytes.subspan(pieces.size() * kMaxPieceBytes - std::exchange(tail_, {}).size());
  }

  Blob pieces_;
  std::string tail_;
};

}  // namespace polder::worker
