// Frames as a stream of bytes: a prefix, a table of the attachments, the header, the attachments.
#pragma once

#include <deque>
#include <optional>

#include "model/frame.hpp"

namespace polder {

inline constexpr std::size_t kMaxHeaderBytes = std::size_t{1} << 30;
inline constexpr std::size_t kMaxAttachments = std::size_t{1} << 20;

namespace framing {

struct Prefix {
  std::uint32_t header_bytes = 0;
  std::uint32_t attachments = 0;
};

struct Entry {
  std::uint32_t size = 0;
  std::uint32_t has_digest = 0;
  Digest digest{};
};

}  // namespace framing

// The memory that a frame holds on to.
std::size_t weight_of(const Frame& frame);

// Queues frames, and hands out their bytes.
class FrameWriter {
 public:
  explicit FrameWriter(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // False if the queue has reached its limit, or if no reader would take the frame.
  bool push(Frame frame);

  // At most kMaxPieceBytes, valid until the next call. Empty once the queue is.
  std::span<const std::byte> next();

  std::size_t frames() const { return frames_.size(); }

 private:
  void cut_front();

  std::size_t limit_bytes_;
  std::size_t bytes_ = 0;
  std::deque<Frame> frames_;
  framing::Prefix prefix_;
  std::vector<framing::Entry> table_;
  std::vector<std::span<const std::byte>> runs_;  // of the front frame, once it is begun
  std::size_t next_run_ = 0;
};

// Says where a stream's next bytes belong, so that they can be decrypted right into place. Memory
// is taken as bytes arrive, and never because a length promises them.
class FrameReader {
 public:
  explicit FrameReader(Allocator& allocator);
  FrameReader(const FrameReader&) = delete;
  FrameReader& operator=(const FrameReader&) = delete;

  std::span<std::byte> space() const { return space_; }  // never empty

  // Returns the frame that these bytes complete, if any. Throws Malformed.
  std::optional<Frame> filled(std::size_t size);

 private:
  bool find_space();

  Allocator& allocator_;
  std::span<std::byte> space_;
  framing::Prefix prefix_;
  std::vector<framing::Entry> table_;
  Frame frame_;
};

}  // namespace polder
