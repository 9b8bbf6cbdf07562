#include "agent/watches/memory_watch.hpp"

#include <fmt/core.h>

#include "agent/host.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTrimGap = 60s;
constexpr Duration kWeighingGap = 1s;
constexpr std::uint64_t kMemoryStepBytes = std::uint64_t{32} << 20;
// Its own seat's, and that of the seat whose partner it becomes.
constexpr std::uint64_t kCopiesOfANewcomer = 2;

}  // namespace

std::optional<input::ShortOfMemory> MemoryWatch::tend(Time now) {
  if (now >= trim_due_) {
    arena_.trim();
    trim_due_ = now + kTrimGap;
  }
  if (!reporter_.memory_is_short()) return std::nullopt;
  return input::ShortOfMemory{fmt::format(
      "{} is out of memory, with {} in saves and logs. Use more machines, a smaller problem, or "
      "a lower --log-budget",
      name_, format_bytes(arena_.bytes_in_use()))};
}

std::optional<std::uint64_t> MemoryWatch::weigh(const Machine& machine, Time now) {
  if (now < weighing_due_) return std::nullopt;
  weighing_due_ = now + kWeighingGap;
  const Status status = machine.status(Status::Scope::kMachine);
  if (!status.pod) {
    warm_memory_.hold_at_least(status.seat_memory_bytes);
    if (std::exchange(save_bytes_, status.seat_save_bytes) != status.seat_save_bytes) {
      arena_.keep_ready(std::min(kCopiesOfANewcomer * save_bytes_,
                                 available_memory_bytes() / WarmMemory::kShareOfAvailable));
    }
    return std::nullopt;
  }
  warm_memory_.release();
  arena_.keep_ready(save_bytes_ = 0);
  const std::uint64_t used =
      workers_.memory_bytes() / std::max<std::size_t>(status.seats.size(), 1);
  return used >= status.seat_memory_bytes + kMemoryStepBytes ? std::optional(used) : std::nullopt;
}

}  // namespace polder
