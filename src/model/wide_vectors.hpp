#pragma once

namespace polder {

[[gnu::target("avx2"), gnu::flatten]] auto run_with_avx2(const auto& task) { return task(); }

// Runs the task, and all that it calls in the same file, in a copy that is compiled for AVX2 if the
// processor has that. No multiplication is fused there, so both copies give the same bits.
auto with_wide_vectors(const auto& task) {
  return __builtin_cpu_supports("avx2") ? run_with_avx2(task) : task();
}

}  // namespace polder
