#include "worker/rounds/outgoing_bytes.hpp"

#include "worker/parallel.hpp"

namespace polder::worker {
namespace {

// The heap would give more back to the system after each round, and fault it in again for the next.
constexpr std::size_t kMostHeapBytes = std::size_t{64} << 10;

}  // namespace

Bytes OutgoingBytes::make_room(Bytes bytes, Allocator& allocator) {
  if (used_ + bytes.size() >= kMaxPieceBytes) bytes = fill_pieces(bytes, allocator);
  const std::size_t needed = used_ + bytes.size();
  std::shared_ptr<Buffer> larger = needed <= kMostHeapBytes / 2 && pieces_.empty()
                                       ? heap().allocate(2 * needed)
                                       : allocator.allocate(kMaxPieceBytes);
  copy_bytes(tail(), larger->bytes().data());
  buffer_ = std::move(larger);
  room_ = buffer_->bytes();
  return bytes;
}

Bytes OutgoingBytes::fill_pieces(Bytes bytes, Allocator& allocator) {
  std::vector<std::shared_ptr<Buffer>> pieces((used_ + bytes.size()) / kMaxPieceBytes);
  if (room_.size() == kMaxPieceBytes) pieces.front() = buffer_;
  for (auto& piece : pieces) {
    if (!piece) piece = allocator.allocate_cold();
  }
  for_each_in_parallel(pieces.size(), kMaxPieceBytes, [&](std::size_t i) {
    pieces[i]->warm();
    if (i == 0 && pieces[i] != buffer_) copy_bytes(tail(), pieces[i]->bytes().data());
    const auto room = pieces[i]->bytes().subspan(i == 0 ? used_ : 0);
    const std::size_t end = (i + 1) * kMaxPieceBytes - used_;
    copy_bytes(bytes.first(end).last(room.size()), room.data());
  });
  pieces_.insert(pieces_.end(), pieces.begin(), pieces.end());
  return bytes.subspan(pieces.size() * kMaxPieceBytes - std::exchange(used_, 0));
}

}  // namespace polder::worker
