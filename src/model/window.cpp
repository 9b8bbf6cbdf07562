#include "model/window.hpp"

#include "model/stagger.hpp"

namespace polder {
namespace {

constexpr std::size_t kMostArrays = 256;

std::uint64_t alignment_for(std::uint64_t bytes) {
  return bytes >= kHugePageBytes ? kHugePageBytes : kPageBytes;
}

// From the first buffer to the second.
std::uint64_t stride_for(std::uint64_t bytes) {
  if (bytes < kStaggerPeriodBytes) return bytes;
  return round_up(bytes, kStaggerPeriodBytes) + stagger_bytes(1);
}

}  // namespace

Window::State* Window::state_of(const Table& table, Rank owner, std::size_t array) {
  const std::uint64_t states = table.desk(owner).windows;
  if (states == 0 || states % alignof(State) != 0 || array >= kMostArrays) return nullptr;
  return reinterpret_cast<State*>(
      table.bytes_at(states + array * sizeof(State), sizeof(State)).data());
}

std::optional<Window> Window::find(const Table& table, Rank owner, std::size_t array) {
  State* state = table.ranks().contains(owner) ? state_of(table, owner, array) : nullptr;
  if (state == nullptr || state->bytes == 0) return std::nullopt;
  return Window(table, *state);
}

std::optional<Window> Window::open(Table& table, Rank owner, std::size_t array,
                                   std::uint64_t bytes) {
  std::atomic<std::uint64_t>& states = table.desk(owner).windows;
  if (states == 0) states = table.reserve(kMostArrays * sizeof(State), alignof(State)).value_or(0);
  State* state = state_of(table, owner, array);
  if (state == nullptr) return std::nullopt;
  const std::uint64_t lead = bytes < kStaggerPeriodBytes ? 0 : stagger_bytes(2 * array);
  const auto offset = table.reserve(lead + stride_for(bytes) + bytes, alignment_for(bytes));
  if (!offset) return std::nullopt;
  state->first_buffer = *offset + lead;
  state->shown = 0;
  state->bytes = bytes;
  return Window(table, *state);
}

std::span<std::byte> Window::buffer(std::size_t which) const {
  return table_->bytes_at(state_->first_buffer + which * stride_for(state_->bytes), state_->bytes);
}

std::uint64_t Window::offset_of(const std::byte* shown) const {
  return shown == nullptr ? 0 : state_->first_buffer + (shown - buffer(0).data());
}

// Each side writes before it reads, here and in await(), so one of them sees the other.
bool Window::show(Round round, const std::byte* buffer) const {
  move_to(buffer);
  rounds().turn = Turn{index(round)};
  return state_->is_awaited && state_->is_awaited.exchange(false);
}

bool Window::await(Round round) const {
  if (rounds().turn >= Turn{index(round)}) return false;
  state_->is_awaited = true;
  return rounds().turn < Turn{index(round)};
}

Bytes Window::cells() const {
  const std::uint64_t offset = state_->shown;
  return offset == 0 ? Bytes() : table_->bytes_at(offset, state_->bytes);
}

}  // namespace polder
