// Single calls with their boundaries, on Polder and on MPI. Each rank deals with the next one.
#pragma once

#include <chrono>
#include <cstdio>
#include <string_view>

namespace calls {

inline constexpr int kSmall = 1024;     // doubles, so 8 KiB
inline constexpr int kLarge = 1 << 20;  // 8 MiB

// `repeat(count)` makes the call so many times. Without `only`, every case runs.
inline void time(int rank, std::string_view only, const char* name, int doubles, auto repeat) {
  if (!only.empty() && only != name) return;
  const int count = doubles == kLarge ? 30 : 2000;
  repeat(count / 10);
  const auto start = std::chrono::steady_clock::now();
  repeat(count);
  const std::chrono::duration<double, std::micro> took = std::chrono::steady_clock::now() - start;
  if (rank == 0) std::fprintf(stderr, "%s of %d: %.1f us\n", name, doubles, took.count() / count);
}

inline double value(int rank, int at) { return 1.0 / (1 + (at * 7919L + rank) % 1009) - 0.01; }

}  // namespace calls
