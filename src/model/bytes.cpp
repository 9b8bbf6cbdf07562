#include "model/bytes.hpp"

#include <immintrin.h>
#include <xxh_x86dispatch.h>

#include <algorithm>

namespace polder {
namespace {

class HeapBuffer : public Buffer {
 public:
  HeapBuffer(std::unique_ptr<std::byte[]> storage, std::size_t size)
      : Buffer({storage.get(), size}), storage_(std::move(storage)) {}

 private:
  std::unique_ptr<std::byte[]> storage_;
};

// A round of scattered writes has thousands of these on each machine, in one allocation each.
class TinyBuffer : public Buffer {
 public:
  static constexpr std::size_t kMostBytes = 96;
  explicit TinyBuffer(std::size_t size) : Buffer({storage_, size}) {}

 private:
  alignas(std::max_align_t) std::byte storage_[kMostBytes];  // NOLINT(*-avoid-c-arrays)
};

class SharedBytes : public Buffer {
 public:
  SharedBytes(std::span<const std::byte> bytes, std::shared_ptr<const void> owner)
      : Buffer({const_cast<std::byte*>(bytes.data()), bytes.size()}), owner_(std::move(owner)) {}

 private:
  std::shared_ptr<const void> owner_;
};

class Heap : public Allocator {
 public:
  std::shared_ptr<Buffer> allocate(std::size_t size) override {
    if (size <= TinyBuffer::kMostBytes) return std::make_shared<TinyBuffer>(size);
    return std::make_shared<HeapBuffer>(std::make_unique_for_overwrite<std::byte[]>(size), size);
  }
};

// Debian's xxHash returns with the upper halves of the vector registers in use. Until they are
// cleared, the thread's SSE code, which is most programs' arithmetic, runs up to 7 times slower.
[[gnu::target("avx")]] void clear_upper_halves() { _mm256_zeroupper(); }

}  // namespace

Digest digest_of(std::span<const std::byte> bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  if (__builtin_cpu_supports("avx")) clear_upper_halves();
  return {hash.low64, hash.high64};
}

Digest Buffer::digest() const {
  const std::scoped_lock lock(mutex_);
  if (!digest_) digest_ = digest_of(bytes());
  return *digest_;
}

std::optional<Digest> Buffer::known_digest() const {
  const std::scoped_lock lock(mutex_);
  return digest_;
}

void Buffer::adopt_digest(const Digest& digest) const {
  const std::scoped_lock lock(mutex_);
  digest_ = digest;
}

Allocator& heap() {
  static Heap instance;
  return instance;
}

std::size_t size_of(const Blob& blob) {
  std::size_t size = 0;
  for (const Piece& piece : blob) size += piece->size();
  return size;
}

Blob to_blob(std::span<const std::byte> bytes, Allocator& allocator) {
  Blob blob;
  while (!bytes.empty()) {
    const auto buffer = allocator.allocate(std::min(bytes.size(), kMaxPieceBytes));
    std::copy_n(bytes.begin(), buffer->size(), buffer->bytes().begin());
    bytes = bytes.subspan(buffer->size());
    blob.push_back(buffer);
  }
  return blob;
}

Blob blob_over(std::span<const std::byte> bytes, const std::shared_ptr<const void>& owner) {
  Blob blob;
  for (; !bytes.empty(); bytes = bytes.subspan(blob.back()->size())) {
    blob.push_back(
        std::make_shared<SharedBytes>(bytes.first(std::min(bytes.size(), kMaxPieceBytes)), owner));
  }
  return blob;
}

std::vector<std::byte> to_bytes(const Blob& blob) {
  std::vector<std::byte> bytes;
  bytes.reserve(size_of(blob));
  for (const Piece& piece : blob) {
    bytes.insert(bytes.end(), piece->bytes().begin(), piece->bytes().end());
  }
  return bytes;
}

}  // namespace polder
