#include "worker/loops/kept_locals.hpp"

#include <unwind.h>

namespace polder::worker {
namespace {

[[gnu::noinline]] std::uintptr_t top_of_stack() {
  return reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
}

}  // namespace

Lifetime::Lifetime(const void* variable)
    : variable_(reinterpret_cast<std::uintptr_t>(variable)),
      stack_(top_of_stack()),
      owner_(find_owner()) {}

bool Lifetime::has_ended() const {
  if (stack_ < variable_ && variable_ < top_of_stack()) return true;
  return owner_ && find_owner().value_or(*owner_) != *owner_;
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
