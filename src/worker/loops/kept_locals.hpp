// Tells whether the function that a kept variable belongs to has returned.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace polder::worker {

class Lifetime {
 public:
  explicit Lifetime(const void* variable);  // which is alive
  bool has_ended() const;                   // it may walk the stack

  // A function that was inlined has no frame to lose, but the compiler gives its variable's place
  // to others. A rollback harms those only if they hold addresses, which no kept variable may gain.
  void note_value(std::span<const std::byte> value);  // as a loop has left it
  bool has_got_addresses(std::span<const std::byte> value) const;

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
  std::vector<std::byte> last_value_;  // of a local
  const std::byte* last_place_ = nullptr;
};

}  // namespace polder::worker
