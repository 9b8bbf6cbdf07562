// This library's way to the host of its image (src/image). All of the library lies in the image,
// and is saved with the program.
#pragma once

#include "image/gate.hpp"

namespace polder::mpi {

const gate::Place& place();

long ask_host(gate::Request request, const void* argument = nullptr);

// Names the call that the program has made, for as long as it lives.
class Call {
 public:
  explicit Call(const char* name = __builtin_FUNCTION()) : is_outermost_(name_ == nullptr) {
    if (is_outermost_) name_ = name;
  }
  Call(const Call&) = delete;
  ~Call() {
    if (is_outermost_) name_ = nullptr;
  }

  static const char* name() { return name_ != nullptr ? name_ : "a call"; }

 private:
  static inline const char* name_ = nullptr;
  bool is_outermost_;
};

// Ends the job, with the call's name before the message.
[[noreturn, gnu::format(printf, 1, 2)]] void fail(const char* format, ...);

}  // namespace polder::mpi
