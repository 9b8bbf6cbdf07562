#include "worker/arrays/private_bytes.hpp"

#include "worker/rounds/blob_stream.hpp"

namespace polder::worker {

Chain chain_of(std::span<const Bytes> parts, Allocator& allocator) {
  std::uint64_t length = 0;
  for (const Bytes part : parts) length += part.size();
  if (length == 0) return {};
  const std::uint64_t pages = (sizeof length + length + kPageBytes - 1) / kPageBytes;
  BlobWriter writer(allocator, pages * kPageBytes);
  writer.write(core::bytes_of(length));
  for (const Bytes part : parts) writer.write(part);
  writer.write(std::vector<std::byte>(pages * kPageBytes - sizeof length - length));
  Segment segment{{{0, pages, 0}}, writer.finish()};
  for (const Piece& piece : segment.pages) piece->digest();  // or the agent's loop would have to
  return {std::move(segment)};
}

}  // namespace polder::worker
