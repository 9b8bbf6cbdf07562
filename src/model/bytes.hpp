// Immutable, shared bytes. Saves, logs and links all hold the same pieces, and none copies them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

namespace polder {

using Digest = std::array<std::uint64_t, 2>;

Digest digest_of(std::span<const std::byte> bytes);

inline constexpr std::size_t kMaxPieceBytes = std::size_t{256} * 1024;

// Memory that its maker fills once, before sharing it as a Piece. Subclasses own the storage.
class Buffer {
 public:
  explicit Buffer(std::span<std::byte> bytes) : data_(bytes.data()), size_(bytes.size()) {}
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  virtual ~Buffer() = default;

  std::span<std::byte> bytes() { return awake(); }
  std::span<const std::byte> bytes() const { return awake(); }
  std::size_t size() const { return size_; }

  // It is held in a shorter form. The first call of bytes() wakes it, which takes time and memory.
  virtual bool is_dormant() const { return false; }

  // Its bytes are a mapped file, so they take memory only while the host has some to spare.
  virtual bool is_on_disk() const { return false; }

  // Faults its pages in, all at once. Changes no byte, and any thread may call it at any time.
  virtual void warm() {}

  // Computed at most once, and carried along with the piece from then on.
  Digest digest() const;
  std::optional<Digest> known_digest() const;
  void adopt_digest(const Digest& digest) const;

 protected:
  // A dormant one, whose bytes are those that wake() gives.
  explicit Buffer(std::size_t size) : size_(size) {}

 private:
  virtual std::span<std::byte> wake() const { return {}; }
  std::span<std::byte> awake() const { return data_ != nullptr ? std::span(data_, size_) : wake(); }

  std::byte* data_ = nullptr;
  std::size_t size_;
  mutable std::mutex mutex_;
  mutable std::optional<Digest> digest_;
};

// At most kMaxPieceBytes long, and never null.
using Piece = std::shared_ptr<const Buffer>;

// A byte string of any length, cut into pieces.
using Blob = std::vector<Piece>;

// Where new pieces live: the heap, or memory that an agent shares with its workers.
class Allocator {
 public:
  virtual ~Allocator() = default;
  virtual std::shared_ptr<Buffer> allocate(std::size_t size) = 0;

  // The largest piece, at once. Whichever thread will fill it should call its warm() first.
  virtual std::shared_ptr<Buffer> allocate_cold() { return allocate(kMaxPieceBytes); }
};

Allocator& heap();

std::size_t size_of(const Blob& blob);
Blob to_blob(std::span<const std::byte> bytes, Allocator& allocator = heap());
// Makes no copy. The bytes must outlast the blob, which keeps `owner` alive for that.
Blob blob_over(std::span<const std::byte> bytes, const std::shared_ptr<const void>& owner = {});
std::vector<std::byte> to_bytes(const Blob& blob);

}  // namespace polder
