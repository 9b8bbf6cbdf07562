// This library's way to the host of its image (src/image). All of the library lies in the image,
// and is saved with the program.
#pragma once

#include <utility>

#include "image/gate.hpp"

namespace polder::mpi {

gate::Board& board();

long ask_host(gate::Request request, const void* argument = nullptr);

// Names the call that the program has made, for as long as it lives.
class Call {
 public:
  explicit Call(const char* name = __builtin_FUNCTION()) : is_outermost_(name_ == nullptr) {
    if (is_outermost_) name_ = name;
  }
  Call(const Call&) = delete;
  ~Call() {
    if (!is_outermost_) return;
    if (at_return_ != nullptr) std::exchange(at_return_, nullptr)();
    name_ = nullptr;
  }

  static const char* name() { return name_ != nullptr ? name_ : "a call"; }
  static void at_return(void (*last_act)()) { at_return_ = last_act; }

 private:
  static inline const char* name_ = nullptr;
  static inline void (*at_return_)() = nullptr;
  bool is_outermost_;
};

// Ends the job, with the call's name before the message.
[[noreturn, gnu::format(printf, 1, 2)]] void fail(const char* format, ...);

}  // namespace polder::mpi
