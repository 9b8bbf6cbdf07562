// A mailbox holds runs of messages as they came, each after its header. Saves hold these bytes.
#pragma once

#include "model/operations.hpp"
#include "polder/core.hpp"

namespace polder::worker {

struct RunHeader {
  std::uint64_t sender = 0;
  std::uint64_t bytes = 0;
};

// Adds it, in order of rank, if it is not there.
inline core::Packet& packet_of(std::uint64_t sender, std::vector<core::Packet>& packets) {
  const auto rank = static_cast<int>(sender);
  const auto at = std::ranges::lower_bound(packets, rank, {}, &core::Packet::rank);
  return at != packets.end() && at->rank == rank ? *at : *packets.insert(at, {rank});
}

// One packet for each sender, in order of rank. Its parts point into `runs`.
inline std::vector<core::Packet> runs_by_sender(Bytes runs) {
  std::vector<core::Packet> packets;
  while (!runs.empty()) {
    const auto header = load_unaligned<RunHeader>(runs.data());
    packet_of(header.sender, packets).parts.push_back(runs.subspan(sizeof header, header.bytes));
    runs = runs.subspan(sizeof header + header.bytes);
  }
  return packets;
}

}  // namespace polder::worker
