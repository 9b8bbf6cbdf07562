#pragma once

#include <stdexcept>

#include "polder/error.hpp"

namespace polder {

// Bytes from a link or a disk that are not what they claim to be.
struct Malformed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// It says nothing of the job, which other hosts may well run.
struct PortUnavailable : UsageError {
  using UsageError::UsageError;
};

[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace polder

// Checked in release builds too: stopping is a fault that the job survives, and going on is not.
#define POLDER_ASSERT(condition) \
  ((condition) ? void() : ::polder::broken_invariant(#condition, __FILE__, __LINE__))
