// Tells whether the function that a kept variable belongs to has returned.
#pragma once

#include <cstdint>
#include <optional>

namespace polder::worker {

// A function that was inlined counts as its caller.
class Lifetime {
 public:
  explicit Lifetime(const void* variable);  // which is alive
  bool has_ended() const;                   // it may walk the stack

 private:
  struct Call {
    std::uintptr_t frame_end = 0;
    std::uintptr_t returns_to = 0;
    bool operator==(const Call&) const = default;
  };

  std::optional<Call> find_owner() const;  // among this thread's running functions

  std::uintptr_t variable_;
  std::uintptr_t stack_;  // its top, at first
  std::optional<Call> owner_;
};

}  // namespace polder::worker
