// Values that go from worker to worker with no open array or mailbox, each of which would make
// every later boundary wait for the whole job.
#pragma once

#include <map>
#include <polder/polder.hpp>

namespace flood {

// The worker that writes whatever belongs to no cell.
inline constexpr int kEditor = 0;

// Passes the superstep's boundary. Sends each of `parcels` to its rank, and returns those of the
// `sources` end to end, in order of rank, behind `received`. No worker sends to itself.
template <class T>
std::vector<T> swap(const polder::Step& step, const std::map<int, std::vector<T>>& parcels,
                    std::span<const int> sources, std::vector<T> received = {}) {
  std::vector<polder::core::Packet> packets;
  for (const auto& [rank, values] : parcels) {
    packets.push_back({rank, {std::as_bytes(std::span(values))}});
  }
  step.untyped().begin_swap(step.step_id(), packets, sources);
  packets = step.untyped().end_swap(step.step_id());
  std::size_t count = received.size();
  for (const polder::core::Packet& packet : packets)
    count += packet.parts.front().size() / sizeof(T);
  received.reserve(count);
  for (const polder::core::Packet& packet : packets) {
    const polder::core::Bytes bytes = packet.parts.front();
    const std::size_t before = received.size();
    received.resize(before + bytes.size() / sizeof(T));
    polder::core::copy_bytes(bytes, reinterpret_cast<std::byte*>(received.data() + before));
  }
  return received;
}

}  // namespace flood
