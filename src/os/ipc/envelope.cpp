#include "os/ipc/envelope.hpp"

#include <unistd.h>

#include "model/codec.hpp"

namespace polder {
namespace {

using Length = std::uint32_t;
constexpr std::size_t kFirstBufferBytes = 4096;
constexpr std::size_t kKeptBufferBytes = std::size_t{1} << 20;

}  // namespace

std::string seal(const Envelope& envelope) {
  Encoder out;
  out.frame.header.reserve(envelope.header.size() + 256);
  out(Length{}, envelope);
  std::string bytes = std::move(out.frame.header);
  POLDER_ASSERT(bytes.size() <= std::numeric_limits<Length>::max());
  const auto length = static_cast<Length>(bytes.size() - sizeof(Length));
  std::memcpy(bytes.data(), &length, sizeof length);
  return bytes;
}

ssize_t EnvelopeReader::read_from(int socket) {
  if (begin_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  if (end_ == 0 && buffer_.size() > kKeptBufferBytes) buffer_ = std::vector<char>();
  // Grows with what has really come, so that a garbled length costs no memory.
  if (end_ == buffer_.size()) buffer_.resize(std::max(kFirstBufferBytes, 2 * end_));

  const ssize_t count = ::read(socket, buffer_.data() + end_, buffer_.size() - end_);
  if (count > 0) end_ += static_cast<std::size_t>(count);
  return count;
}

std::optional<Envelope> EnvelopeReader::next() {
  Length length = 0;
  if (end_ - begin_ < sizeof length) return std::nullopt;
  std::memcpy(&length, buffer_.data() + begin_, sizeof length);
  if (end_ - begin_ - sizeof length < length) return std::nullopt;
  const std::string_view bytes(buffer_.data() + begin_ + sizeof length, length);
  begin_ += sizeof length + length;
  return decode<Envelope>(bytes);
}

std::shared_ptr<Buffer> copy_of(const Buffer& piece, Allocator& allocator) {
  auto copy = allocator.allocate(piece.size());
  std::copy_n(piece.bytes().begin(), piece.size(), copy->bytes().begin());
  if (const auto digest = piece.known_digest()) copy->adopt_digest(*digest);
  return copy;
}

}  // namespace polder
