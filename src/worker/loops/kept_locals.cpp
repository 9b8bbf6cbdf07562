#include "worker/loops/kept_locals.hpp"

#include <sys/mman.h>
#include <unwind.h>

#include <algorithm>
#include <cstring>

#include "worker/loops/mappings.hpp"

namespace polder::worker {
namespace {

[[gnu::noinline]] std::uintptr_t top_of_stack() {
  return reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
}

// Below that, a program's numbers are common, and Linux maps next to nothing.
constexpr std::uintptr_t kLeastAddress = std::uintptr_t{1} << 46;

}  // namespace

Lifetime::Lifetime(const void* variable)
    : variable_(reinterpret_cast<std::uintptr_t>(variable)),
      stack_(top_of_stack()),
      owner_(find_owner()) {}

bool Lifetime::has_ended() const {
  if (stack_ < variable_ && variable_ < top_of_stack()) return true;
  return owner_ && find_owner().value_or(*owner_) != *owner_;
}

void Lifetime::note_value(std::span<const std::byte> value) {
  if (!owner_) return;
  last_place_ = value.data();
  last_value_.assign(value.begin(), value.end());
}

bool Lifetime::has_got_addresses(std::span<const std::byte> value) const {
  if (value.data() != last_place_ || value.size() != last_value_.size()) return false;
  std::vector<Mapping> memory;
  std::uintptr_t word = 0;
  const std::size_t first = -reinterpret_cast<std::uintptr_t>(value.data()) % sizeof word;
  for (std::size_t at = first; at + sizeof word <= value.size(); at += sizeof word) {
    std::memcpy(&word, &value[at], sizeof word);
    if (word / kLeastAddress != 1 || std::memcmp(&word, &last_value_[at], sizeof word) == 0)
      continue;
    if (memory.empty()) memory = writable_mappings(MAP_PRIVATE);
    const auto has_it = [&](const Mapping& one) {
      return word - reinterpret_cast<std::uintptr_t>(one.start) < one.size;
    };
    if (std::ranges::any_of(memory, has_it)) return true;
  }
  return false;
}

std::optional<Lifetime::Call> Lifetime::find_owner() const {
  struct Search {
    std::uintptr_t variable;
    std::optional<Call> owner;
  } search{variable_, std::nullopt};
  // Each context has the end of the frame that returns to it.
  const auto visit = [](_Unwind_Context* context, void* given) {
    auto& [variable, owner] = *static_cast<Search*>(given);
    if (_Unwind_GetCFA(context) <= variable) return _URC_NO_REASON;
    owner = Call{_Unwind_GetCFA(context), _Unwind_GetIP(context)};
    return _URC_END_OF_STACK;
  };
  if (variable_ > top_of_stack()) _Unwind_Backtrace(visit, &search);
  return search.owner;
}

}  // namespace polder::worker
