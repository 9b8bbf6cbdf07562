#pragma once

// Highway compiles a file of loops once for each instruction set. Those without fused multiply-add
// could not give the same bits, and vectors of unknown size cannot be members.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
