// The packets of a swap. In a parcel, a packet is the number of its parts, and each part after its
// size.
#pragma once

#include <deque>

#include "worker/rounds/parcels.hpp"

namespace polder::worker {

std::size_t packet_bytes(const core::Packet& packet);
void write_packet(const core::Packet& packet, BlobWriter& writer);

// What the newest swap brings. Parts stay in the pieces that they came in, where they can.
class IncomingPackets {
 public:
  void expect(std::span<const int> sources);
  std::span<const Rank> sources() const { return sources_; }

  // Reads the start of each source's parcel. They are sorted by sender.
  void take(std::span<OpenParcel> parcels);
  const std::vector<core::Packet>& packets() const { return packets_; }

 private:
  Bytes take_part(BlobReader& reader);

  std::vector<Rank> sources_;
  std::vector<core::Packet> packets_;
  Blob pieces_;
  std::deque<std::vector<std::byte>> copies_;  // none shrinks, so their memory is faulted in once
  std::size_t copies_used_ = 0;
};

}  // namespace polder::worker
