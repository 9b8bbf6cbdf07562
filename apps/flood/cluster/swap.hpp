// Values that go from worker to worker with no open array or mailbox, each of which would make
// every later boundary wait for the whole job.
#pragma once

#include <map>
#include <polder/polder.hpp>

namespace flood {

// The worker that writes whatever belongs to no cell.
inline constexpr int kEditor = 0;

// Passes the superstep's boundary. Sends each of `parcels` to its rank, and returns those of the
// `sources`, in order of rank, where they lie until the next swap. No worker sends to itself.
template <class T>
std::vector<polder::core::Bytes> swap_in_place(const polder::Step& step,
                                               const std::map<int, std::vector<T>>& parcels,
                                               std::span<const int> sources) {
  std::vector<polder::core::Packet> packets;
  for (const auto& [rank, values] : parcels) {
    packets.push_back({rank, {std::as_bytes(std::span(values))}});
  }
  step.untyped().begin_swap(step.step_id(), packets, sources);
  std::vector<polder::core::Bytes> received;
  for (const polder::core::Packet& packet : step.untyped().end_swap(step.step_id()))
    received.push_back(packet.parts.front());
  return received;
}

// The same, but it returns them end to end, behind `received`.
template <class T>
std::vector<T> swap(const polder::Step& step, const std::map<int, std::vector<T>>& parcels,
                    std::span<const int> sources, std::vector<T> received = {}) {
  const std::vector<polder::core::Bytes> parts = swap_in_place(step, parcels, sources);
  std::size_t count = received.size();
  for (const polder::core::Bytes bytes : parts) count += bytes.size() / sizeof(T);
  received.reserve(count);
  for (const polder::core::Bytes bytes : parts) {
    const std::size_t before = received.size();
    received.resize(before + bytes.size() / sizeof(T));
    polder::core::copy_bytes(bytes, reinterpret_cast<std::byte*>(received.data() + before));
  }
  return received;
}

}  // namespace flood
