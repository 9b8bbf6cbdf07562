#include "os/compression/packing.hpp"

#include <ranges>

#include "model/squeeze.hpp"

namespace polder {
namespace {

using Size = std::uint32_t;

// A smaller gain would not repay the CPU time on a fast link.
constexpr std::size_t kLeastGainShare = 8;

// For one squeezed piece, until the thread's next use.
std::span<std::byte> room() {
  thread_local std::vector<std::byte> bytes(most_squeezed_size(kMaxPieceBytes));
  return bytes;
}

Bytes gathered(const CellStore::Lot& lot) {
  lot.copy_to(room());
  return room().first(lot.size());
}

class DormantPiece : public Buffer {
 public:
  DormantPiece(const CellStore& cell_store, Bytes squeezed, std::size_t size)
      : Buffer(size),
        allocator_(cell_store.allocator()),
        lot_(std::make_shared<CellStore::Lot>(cell_store, squeezed)) {}

  bool is_dormant() const override { return lot() != nullptr; }

  // Null once it is awake.
  std::shared_ptr<const CellStore::Lot> lot() const {
    const std::scoped_lock lock(mutex_);
    return lot_;
  }

 private:
  std::span<std::byte> wake() const override {
    const std::scoped_lock lock(mutex_);
    if (lot_) {
      plain_ = allocator_.allocate(size());
      expand(gathered(*lot_), plain_->bytes());
      lot_.reset();
    }
    return plain_->bytes();
  }

  Allocator& allocator_;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<const CellStore::Lot> lot_;
  mutable std::shared_ptr<Buffer> plain_;
};

std::shared_ptr<const CellStore::Lot> lot_of(const Buffer& piece) {
  const auto* dormant = dynamic_cast<const DormantPiece*>(&piece);
  return dormant != nullptr ? dormant->lot() : nullptr;
}

// It travels under the digest of what it stands for.
Piece standing_for(const Buffer& original, Piece piece) {
  if (const std::optional<Digest> digest = original.known_digest()) piece->adopt_digest(*digest);
  return piece;
}

std::optional<Bytes> squeezed_form(const Buffer& piece) {
  if (const auto lot = lot_of(piece)) return gathered(*lot);
  return squeeze(piece.bytes(), piece.size() - piece.size() / kLeastGainShare, room());
}

// Null if it does not come to that size.
Piece restored(const Piece& piece, Size size, bool is_dormant, const CellStore& cell_store) {
  if (size == piece->size()) return piece;
  if (size < piece->size() || size > kMaxPieceBytes || !is_squeezed_form(piece->bytes(), size)) {
    return nullptr;
  }
  if (is_dormant) {
    return standing_for(*piece, std::make_shared<DormantPiece>(cell_store, piece->bytes(), size));
  }
  const std::shared_ptr<Buffer> whole = cell_store.allocator().allocate(size);
  expand(piece->bytes(), whole->bytes());
  return standing_for(*piece, whole);
}

}  // namespace

Frame pack(Frame frame, Allocator& allocator) {
  for (Piece& piece : frame.attachments) {
    frame.header += chars_in(core::bytes_of(static_cast<Size>(piece->size())));
    if (const std::optional<Bytes> form = squeezed_form(*piece)) {
      piece = standing_for(*piece, to_blob(*form, allocator).front());
    }
  }
  frame.header += static_cast<char>(frame.is_dormant);
  return frame;
}

std::optional<Frame> unpack(Frame frame, const CellStore& cell_store) {
  if (frame.header.size() <= frame.attachments.size() * sizeof(Size)) return std::nullopt;
  const bool is_dormant = frame.header.back() != 0;
  frame.header.pop_back();
  for (Piece& piece : frame.attachments | std::views::reverse) {
    const auto size = load_unaligned<Size>(bytes_in(frame.header).last(sizeof(Size)).data());
    frame.header.resize(frame.header.size() - sizeof(Size));
    piece = restored(piece, size, is_dormant, cell_store);
    if (!piece) return std::nullopt;
  }
  return frame;
}

Bytes peek(const Buffer& piece, std::vector<std::byte>& scratch) {
  const auto lot = lot_of(piece);
  if (!lot) return piece.bytes();
  scratch.resize(piece.size());
  expand(gathered(*lot), scratch);
  return scratch;
}

}  // namespace polder
