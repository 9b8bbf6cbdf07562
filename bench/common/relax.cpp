#include "common/relax.hpp"

#include <CLI/CLI.hpp>
#include <cmath>

#include "common/hash.hpp"

namespace bench::relax {

void Plan::declare(CLI::App& options) {
  options.option_defaults()->take_last();
  options.add_option("--rows", rows, "Of each worker")
      ->required()
      ->check(CLI::Range(2 * kHotCells + 2, 1 << 30));
  options.add_option("--columns", columns)->required()->check(CLI::Range(5, 1 << 30));
  options.add_option("--band", band, "Rows that a step relaxes")->check(CLI::PositiveNumber);
  options.add_option("--steps", steps)->required()->check(CLI::PositiveNumber);
  options.add_option("--exchange-every", exchange_every, "Steps between job boundaries")
      ->check(CLI::PositiveNumber);
}

void fill_row(std::span<double> row, Index y) {
  const auto wave = [](Index at, Index period) {
    return static_cast<double>(std::abs(at % period - period / 2)) / static_cast<double>(period);
  };
  for (Index x = 0; x < std::ssize(row); ++x) {
    row[x] = 3 + wave(y, 431) * wave(x, 277) * 8 +
             static_cast<double>(mix(y * 1'000'003 + x) >> 40) * 1e-8;
  }
}

double inflow(int rank, int cell, Index step) {
  return static_cast<double>(mix(step * 4099 + Index{rank} * 7 + cell) >> 50) * 1e-7;
}

double forcing_of(std::span<const double> hot_levels) {
  double sum = 0;
  for (const double level : hot_levels) sum += level * 1e-9;
  return sum;
}

namespace {

[[gnu::always_inline]] inline void relax_cells(const double* above, const double* here,
                                               const double* below, double* __restrict out,
                                               Index count, double forcing) {
  for (Index x = 0; x < count; ++x) {
    const double slope = above[x] + below[x] + here[x - 1] + here[x + 1] - 4 * here[x];
    out[x] = here[x] + 0.2 * slope / (1 + std::abs(slope)) + forcing;
  }
}

[[gnu::target("avx2")]] void relax_with_avx2(const auto&... arguments) {
  relax_cells(arguments...);
}

}  // namespace

void relax_row(const double* above, const double* here, const double* below, std::span<double> out,
               double forcing) {
  if (__builtin_cpu_supports("avx2"))
    return relax_with_avx2(above, here, below, out.data(), std::ssize(out), forcing);
  relax_cells(above, here, below, out.data(), std::ssize(out), forcing);
}

}  // namespace bench::relax
