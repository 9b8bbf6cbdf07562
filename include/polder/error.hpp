#pragma once

#include <stdexcept>

namespace polder {

// A user's mistake. The message says how to fix it.
struct UsageError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace polder
