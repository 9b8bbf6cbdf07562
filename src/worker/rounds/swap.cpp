#include "worker/rounds/swap.hpp"

namespace polder::worker {

std::size_t packet_bytes(const core::Packet& packet) {
  std::size_t bytes = sizeof(std::uint64_t);
  for (const Bytes part : packet.parts) bytes += sizeof(std::uint64_t) + part.size();
  return bytes;
}

void write_packet(const core::Packet& packet, BlobWriter& writer) {
  writer.write(core::bytes_of(std::uint64_t{packet.parts.size()}));
  for (const Bytes part : packet.parts) {
    writer.write(core::bytes_of(std::uint64_t{part.size()}));
    writer.write(part);
  }
}

void IncomingPackets::expect(std::span<const int> sources) {
  sources_.clear();
  for (const int source : sources) sources_.push_back(static_cast<Rank>(source));
  std::ranges::sort(sources_);
  packets_.clear();
  pieces_.clear();
  copies_used_ = 0;
}

void IncomingPackets::take(std::span<OpenParcel> parcels) {
  for (const Rank source : sources_) {
    const auto parcel = std::ranges::lower_bound(parcels, source, {}, &OpenParcel::from);
    POLDER_ASSERT(parcel != parcels.end() && parcel->from == source);
    std::ranges::copy(parcel->reader.blob(), std::back_inserter(pieces_));
    std::vector<Bytes> parts(parcel->reader.read<std::uint64_t>());
    for (Bytes& part : parts) part = take_part(parcel->reader);
    packets_.push_back({static_cast<int>(source), std::move(parts)});
  }
}

// A round buffer is soon written over, so what is in no piece is copied too.
Bytes IncomingPackets::take_part(BlobReader& reader) {
  const auto size = reader.read<std::uint64_t>();
  if (size == 0) return {};
  if (const Bytes together = reader.peek(); !reader.blob().empty() && together.size() >= size) {
    reader.skip(size);
    return together.first(size);
  }
  if (copies_used_ == copies_.size()) copies_.emplace_back();
  std::vector<std::byte>& copy = copies_[copies_used_++];
  if (copy.size() < size) copy.resize(size);
  reader.read(std::span(copy).first(size));
  return std::span(copy).first(size);
}

}  // namespace polder::worker
