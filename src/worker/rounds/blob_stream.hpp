// Writes and reads a blob as one run of bytes, across its pieces.
#pragma once

#include <array>

#include "model/bytes.hpp"
#include "model/operations.hpp"
#include "worker/parallel.hpp"

namespace polder::worker {

// Must be given exactly `size` bytes.
class BlobWriter {
 public:
  BlobWriter(Allocator& allocator, std::size_t size) : allocator_(&allocator), unallocated_(size) {}
  explicit BlobWriter(std::span<std::byte> room) : room_(room) {}  // makes no blob

  // Has `fill` write the next `size` bytes, in one or more parts.
  template <class Fill>
  void produce(std::size_t size, Fill fill) {
    for (std::size_t done = 0; done < size;) {
      if (room_.empty()) add_piece();
      const auto part = room_.first(std::min(size - done, room_.size()));
      fill(done, part);
      room_ = room_.subspan(part.size());
      done += part.size();
    }
  }
  void write(Bytes bytes) {
    produce(bytes.size(), [&](std::size_t done, std::span<std::byte> part) {
      std::memcpy(part.data(), &bytes[done], part.size());
    });
  }
  Blob finish() {
    POLDER_ASSERT(room_.empty() && unallocated_ == 0);
    return std::move(blob_);
  }

 private:
  void add_piece() {
    POLDER_ASSERT(unallocated_ > 0);
    const auto buffer = allocator_->allocate(std::min(unallocated_, kMaxPieceBytes));
    room_ = buffer->bytes();
    unallocated_ -= room_.size();
    blob_.push_back(buffer);
  }

  Allocator* allocator_ = nullptr;
  std::size_t unallocated_ = 0;
  std::span<std::byte> room_;
  Blob blob_;
};

// The blob must outlive the reader.
class BlobReader {
 public:
  explicit BlobReader(const Blob& blob) : blob_(blob), pieces_(blob), left_(size_of(blob)) {}
  explicit BlobReader(Bytes bytes) : current_(bytes), left_(bytes.size()) {}

  bool at_end() const { return left_ == 0; }
  std::span<const Piece> blob() const { return blob_; }  // empty if it was given plain bytes
  const Piece& current_piece() const { return blob_[blob_.size() - pieces_.size() - 1]; }

  // Shows the next `size` bytes to `visit` in one or more parts, each a multiple of `unit`, which
  // is at most 8.
  template <class Visit>
  void consume(std::size_t size, std::size_t unit, Visit visit) {
    for (std::size_t done = 0; done < size;) {
      std::array<std::byte, 8> straddler;
      Bytes part = take(std::min(size - done, available() / unit * unit));
      if (part.empty()) {
        read(std::span(straddler).first(unit));
        part = std::span(straddler).first(unit);
      }
      visit(done, part);
      done += part.size();
    }
  }
  void read(std::span<std::byte> out) {
    if (out.size() > kMaxPieceBytes) return read_pieces(out);
    while (!out.empty()) {
      const Bytes part = take(std::min(out.size(), available()));
      std::memcpy(out.data(), part.data(), part.size());
      out = out.subspan(part.size());
    }
  }
  // The next bytes, as far as they lie together.
  Bytes peek() { return available(), current_; }
  void skip(std::size_t size) { take(size); }  // of those

  template <class T>
  T read() {
    T value;
    read(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

 private:
  void read_pieces(std::span<std::byte> out) {
    std::vector<std::pair<Bytes, std::byte*>> parts;
    for (; !out.empty(); out = out.subspan(parts.back().first.size())) {
      parts.emplace_back(take(std::min(out.size(), available())), out.data());
    }
    for_each_in_parallel(parts.size(), kMaxPieceBytes,
                         [&](std::size_t i) { copy_bytes(parts[i].first, parts[i].second); });
  }
  std::size_t available() {
    POLDER_ASSERT(left_ > 0);
    for (; current_.empty(); pieces_ = pieces_.subspan(1)) current_ = pieces_.front()->bytes();
    return current_.size();
  }
  Bytes take(std::size_t size) {
    const Bytes part = current_.first(size);
    current_ = current_.subspan(size);
    left_ -= size;
    return part;
  }

  std::span<const Piece> blob_;
  std::span<const Piece> pieces_;  // after the current one
  Bytes current_;
  std::size_t left_;
};

}  // namespace polder::worker
