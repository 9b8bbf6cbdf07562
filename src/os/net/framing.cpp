#include "os/net/framing.hpp"

#include <utility>

#include "model/errors.hpp"

namespace polder {
namespace {

// Extends a container towards `count` elements, and returns the new ones' bytes.
template <class Container>
std::span<std::byte> grow(Container& elements, std::size_t count) {
  const std::size_t before = elements.size();
  elements.resize(std::min(count, before + kMaxPieceBytes / sizeof elements[0]));
  return std::as_writable_bytes(std::span(elements).subspan(before));
}

}  // namespace

std::size_t weight_of(const Frame& frame) {
  return sizeof frame + frame.header.size() + size_of(frame.attachments);
}

bool FrameWriter::push(Frame frame) {
  if (bytes_ >= limit_bytes_ || frame.header.size() > kMaxHeaderBytes ||
      frame.attachments.size() > kMaxAttachments) {
    return false;
  }
  bytes_ += weight_of(frame);
  frames_.push_back(std::move(frame));
  return true;
}

std::span<const std::byte> FrameWriter::next() {
  if (next_run_ == runs_.size()) {
    if (!runs_.empty()) {
      bytes_ -= weight_of(frames_.front());
      frames_.pop_front();
    }
    runs_.clear();
    next_run_ = 0;
    if (frames_.empty()) return {};
    cut_front();
  }
  return runs_[next_run_++];
}

void FrameWriter::cut_front() {
  const Frame& frame = frames_.front();
  prefix_ = {static_cast<std::uint32_t>(frame.header.size()),
             static_cast<std::uint32_t>(frame.attachments.size())};
  table_.clear();
  for (const Piece& piece : frame.attachments) {
    const std::optional<Digest> digest = piece->known_digest();
    table_.push_back(
        {static_cast<std::uint32_t>(piece->size()), digest.has_value(), digest.value_or(Digest{})});
  }
  const auto add = [this](std::span<const std::byte> bytes) {
    for (; !bytes.empty(); bytes = bytes.subspan(runs_.back().size())) {
      runs_.push_back(bytes.first(std::min(bytes.size(), kMaxPieceBytes)));
    }
  };
  add(std::as_bytes(std::span(&prefix_, 1)));
  add(std::as_bytes(std::span(table_)));
  add(std::as_bytes(std::span(frame.header)));
  for (const Piece& piece : frame.attachments) add(piece->bytes());
}

FrameReader::FrameReader(Allocator& allocator)
    : allocator_(allocator), space_(std::as_writable_bytes(std::span(&prefix_, 1))) {}

std::optional<Frame> FrameReader::filled(std::size_t size) {
  space_ = space_.subspan(size);
  while (space_.empty()) {
    if (find_space()) continue;
    space_ = std::as_writable_bytes(std::span(&prefix_, 1));
    table_.clear();
    return std::exchange(frame_, {});
  }
  return std::nullopt;
}

// False if the frame is whole.
bool FrameReader::find_space() {
  if (prefix_.header_bytes > kMaxHeaderBytes || prefix_.attachments > kMaxAttachments) {
    throw Malformed("a frame is too long");
  }
  if (table_.size() < prefix_.attachments) {
    space_ = grow(table_, prefix_.attachments);
  } else if (frame_.header.size() < prefix_.header_bytes) {
    space_ = grow(frame_.header, prefix_.header_bytes);
  } else if (frame_.attachments.size() < table_.size()) {
    const framing::Entry& entry = table_[frame_.attachments.size()];
    if (entry.size > kMaxPieceBytes) throw Malformed("an attachment is too long");
    auto buffer = allocator_.allocate(entry.size);
    if (entry.has_digest != 0) buffer->adopt_digest(entry.digest);
    space_ = buffer->bytes();
    frame_.attachments.push_back(std::move(buffer));
  } else {
    return false;
  }
  return true;
}

}  // namespace polder
