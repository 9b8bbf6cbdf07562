// A mailbox holds runs of messages as they came, each after its header. Saves hold these bytes.
#pragma once

#include "model/operations.hpp"
#include "polder/core.hpp"

namespace polder::worker {

struct RunHeader {
  std::uint64_t sender = 0;
  std::uint64_t bytes = 0;
};

// One packet for each sender, in order of rank. Its parts point into `runs`.
inline std::vector<core::Packet> runs_by_sender(Bytes runs) {
  std::vector<core::Packet> packets;
  while (!runs.empty()) {
    const auto header = load_unaligned<RunHeader>(runs.data());
    const auto sender = static_cast<int>(header.sender);
    auto at = std::ranges::lower_bound(packets, sender, {}, &core::Packet::rank);
    if (at == packets.end() || at->rank != sender) at = packets.insert(at, {sender});
    at->parts.push_back(runs.subspan(sizeof header, header.bytes));
    runs = runs.subspan(sizeof header + header.bytes);
  }
  return packets;
}

}  // namespace polder::worker
