#include "os/compression/cell_store.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <list>
#include <mutex>

namespace polder {
namespace {

using CellSet = std::uint64_t;
constexpr CellSet kAllCells = ~CellSet{};
constexpr std::size_t kCellBytes = kMaxPieceBytes / std::numeric_limits<CellSet>::digits;

}  // namespace

struct CellStore::Slab {
  std::shared_ptr<Buffer> buffer;
  CellSet used = 0;
  std::list<Slab>::iterator place;
};

// Gaps are filled first, so there are never more slabs than the fullest moment needed.
class CellStore::Slabs {
 public:
  explicit Slabs(Allocator& allocator) : allocator_(allocator) {}

  std::vector<Cell> take(std::size_t count) {
    std::vector<Cell> cells;
    cells.reserve(count);
    std::unique_lock lock(mutex_);
    while (cells.size() < count) {
      if (open_.empty()) {
        lock.unlock();  // it may fault pages in
        std::shared_ptr<Buffer> buffer = allocator_.allocate(kMaxPieceBytes);
        lock.lock();
        open_.push_front({std::move(buffer)});
        open_.front().place = open_.begin();
      }
      Slab& slab = open_.front();
      const int number = std::countr_one(slab.used);
      slab.used |= CellSet{1} << number;
      cells.push_back({&slab, &slab.buffer->bytes()[number * kCellBytes]});
      if (slab.used == kAllCells) full_.splice(full_.end(), open_, slab.place);
    }
    return cells;
  }

  void give_back(std::span<const Cell> cells) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [slab, bytes] : cells) {
      if (slab->used == kAllCells) open_.splice(open_.end(), full_, slab->place);
      slab->used &= ~(CellSet{1} << (bytes - slab->buffer->bytes().data()) / kCellBytes);
      if (slab->used == 0) open_.erase(slab->place);
    }
  }

 private:
  Allocator& allocator_;
  std::mutex mutex_;
  std::list<Slab> open_;
  std::list<Slab> full_;
};

CellStore::CellStore(Allocator& allocator)
    : allocator_(allocator), slabs_(std::make_shared<Slabs>(allocator)) {}

CellStore::Lot::Lot(const CellStore& cell_store, Bytes bytes)
    : slabs_(cell_store.slabs_),
      cells_(slabs_->take((bytes.size() + kCellBytes - 1) / kCellBytes)),
      size_(bytes.size()) {
  for (const Cell& cell : cells_) {
    const Bytes part = bytes.first(std::min(bytes.size(), kCellBytes));
    copy_bytes(part, cell.bytes);
    bytes = bytes.subspan(part.size());
  }
}

CellStore::Lot::~Lot() { slabs_->give_back(cells_); }

void CellStore::Lot::copy_to(std::span<std::byte> out) const {
  for (std::size_t at = 0; at < size_; at += kCellBytes) {
    copy_bytes({cells_[at / kCellBytes].bytes, std::min(size_ - at, kCellBytes)}, &out[at]);
  }
}

}  // namespace polder
