// For C and C++. Only a function that has a frame of its own can be seen to have returned.
#pragma once

// Compilers do not choose to inline a function that may call alloca, as the caller of this may.
__attribute__((always_inline)) static inline void polder_forbid_inlining(void) {  // NOLINT
  volatile unsigned never = 0;
  if (never != 0) __asm__ volatile("" : : "r"(__builtin_alloca(never)));
}
