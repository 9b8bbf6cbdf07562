#include "os/ipc/arena.hpp"

#include <fcntl.h>

#include <new>

#include "model/errors.hpp"
#include "model/frame.hpp"
#include "os/descriptor.hpp"

namespace polder {

class Arena::Pool {
 public:
  enum class Want : bool { kAny, kFresh };

  Slot take(std::size_t size_class, Want want = Want::kAny) {
    const std::scoped_lock lock(mutex_);
    FreeSlots& free = free_[size_class];
    Slot slot{.size_class = static_cast<std::uint8_t>(size_class),
              .fresh = want == Want::kFresh || free.backed.empty()};
    std::vector<std::uint64_t>& stack = slot.fresh ? free.holes : free.backed;
    if (stack.empty()) stack.push_back(extend(slot_bytes(size_class)));
    slot.offset = stack.back();
    stack.pop_back();
    free.idle = std::min(free.idle, free.backed.size());
    bytes_in_use_ += slot_bytes(size_class);
    return slot;
  }

  void give_back(const Slot& slot) {
    const std::scoped_lock lock(mutex_);
    free_[slot.size_class].backed.push_back(slot.offset);
    bytes_in_use_ -= slot_bytes(slot.size_class);
  }

  std::vector<std::uint64_t> take_idle(std::size_t size_class) {
    const std::scoped_lock lock(mutex_);
    FreeSlots& free = free_[size_class];
    const auto end = free.backed.begin() + static_cast<std::ptrdiff_t>(free.idle);
    std::vector<std::uint64_t> offsets(free.backed.begin(), end);
    free.backed.erase(free.backed.begin(), end);
    free.idle = free.backed.size();
    return offsets;
  }

  // The lock is not held while the system frees pages, so nobody waits for that.
  void make_holes(std::size_t size_class, std::vector<std::uint64_t> offsets) {
    std::ranges::sort(offsets);
    const std::size_t size = slot_bytes(size_class);
    for (std::size_t first = 0, end = 1; first < offsets.size(); first = end++) {
      while (end < offsets.size() && offsets[end] == offsets[end - 1] + size) ++end;
      checked(
          ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                      static_cast<off_t>(offsets[first]), static_cast<off_t>((end - first) * size)),
          "cannot free shared memory");
    }
    const std::scoped_lock lock(mutex_);
    std::vector<std::uint64_t>& holes = free_[size_class].holes;
    holes.insert(holes.end(), offsets.rbegin(), offsets.rend());
  }

  std::uint64_t bytes_in_use() const {
    const std::scoped_lock lock(mutex_);
    return bytes_in_use_;
  }

  std::uint64_t bytes_free() const {
    const std::scoped_lock lock(mutex_);
    std::uint64_t bytes = 0;
    for (std::size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
      bytes += free_[size_class].backed.size() * slot_bytes(size_class);
    }
    return bytes;
  }

  const Descriptor file = make_sparse_file("polder-arena", 0.5);
  const Mapping mapping{file.get()};

 private:
  struct FreeSlots {
    std::vector<std::uint64_t> backed;  // a stack, so that what is still in a cache is used first
    std::vector<std::uint64_t> holes;
    std::size_t idle = 0;  // so many at the bottom of `backed` have lain there since the last trim
  };

  std::uint64_t extend(std::size_t size) {
    if (size > mapping.size() - end_) throw std::bad_alloc();
    return std::exchange(end_, end_ + size);
  }

  mutable std::mutex mutex_;
  std::array<FreeSlots, kSizeClasses> free_;
  std::uint64_t end_ = 0;
  std::uint64_t bytes_in_use_ = 0;
};

class Arena::Lease : public Buffer {
 public:
  Lease(std::span<std::byte> bytes, const Slot& slot, std::shared_ptr<Pool> pool)
      : Buffer(bytes), slot_(slot), pool_(std::move(pool)) {}
  ~Lease() override { pool_->give_back(slot_); }

 private:
  Slot slot_;
  std::shared_ptr<Pool> pool_;
};

Arena::Arena() : pool_(std::make_shared<Pool>()) {}

std::shared_ptr<Buffer> Arena::allocate(std::size_t size) {
  if (size < kMinAttachedBytes) return heap().allocate(size);
  POLDER_ASSERT(size <= kMaxPieceBytes);
  const Slot slot = pool_->take(size_class_of(size));
  return std::make_shared<Lease>(pool_->mapping.prepare(slot, size), slot, pool_);
}

Arena::Reservation Arena::reserve(std::size_t size_class) {
  const Slot slot = pool_->take(size_class);
  const std::span<std::byte> bytes = pool_->mapping.at(slot.offset, slot_bytes(size_class));
  return {slot, std::make_shared<Lease>(bytes, slot, pool_)};
}

// Each is free as soon as it is backed, since a copy may already be coming.
void Arena::keep_ready(std::uint64_t bytes) {
  const std::size_t slots = bytes / kMaxPieceBytes;
  if (std::exchange(ready_slots_, slots) == slots) return;
  warmer_ = std::jthread([pool = pool_, bytes](const std::stop_token& stop) {
    try {
      while (!stop.stop_requested() && pool->bytes_free() + pool->bytes_in_use() < bytes) {
        const Slot slot = pool->take(size_class_of(kMaxPieceBytes), Pool::Want::kFresh);
        pool->mapping.prepare(slot, kMaxPieceBytes);
        pool->give_back(slot);
      }
    } catch (const std::bad_alloc&) {
      return;  // whoever needs the room will say so
    }
  });
}

void Arena::trim() {
  if (ready_slots_ > 0) return;
  std::array<std::vector<std::uint64_t>, kSizeClasses> idle;
  for (std::size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
    idle[size_class] = pool_->take_idle(size_class);
  }
  trimmer_ = std::jthread([pool = pool_, idle = std::move(idle)] {
    for (std::size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
      pool->make_holes(size_class, idle[size_class]);
    }
  });
}

std::uint64_t Arena::bytes_in_use() const { return pool_->bytes_in_use(); }
std::uint64_t Arena::bytes_free() const { return pool_->bytes_free(); }
int Arena::descriptor() const { return pool_->file.get(); }

std::optional<std::uint64_t> Arena::offset_of(const Buffer& buffer) const {
  return pool_->mapping.offset_of(buffer);
}

}  // namespace polder
