// The `relax` workload, as Polder and MPI both run it. Each worker owns some rows of one array of
// doubles, and a step relaxes a moving band of them. Every worker also reads four hot cells by
// global index, and adds to them. Pods exchange every few hundred steps.
#pragma once

#include <CLI/App.hpp>
#include <cstdint>
#include <span>

namespace bench::relax {

using Index = std::int64_t;

inline constexpr int kHotCells = 4;

struct Plan {
  Index rows = 0;  // of each worker
  Index columns = 0;
  Index band = 0;  // rows, or 0 for all
  Index steps = 0;
  Index exchange_every = 500;

  void declare(CLI::App& options);

  Index epochs() const { return (steps + exchange_every - 1) / exchange_every; }
  Index steps_in(Index epoch) const {
    return std::min(exchange_every, steps - epoch * exchange_every);
  }
  Index band_rows() const { return band == 0 ? rows : std::min(band, rows); }
  Index band_start(Index step) const { return step % (rows / band_rows()) * band_rows(); }
  Index hot_row(int cell, int ranks) const {
    return hot_owner(cell, ranks) * rows + rows / 2 + cell;
  }
  Index hot_column(int cell) const { return columns / 5 * (cell + 1); }
  static int hot_owner(int cell, int ranks) { return (2 * cell + 1) * ranks / (2 * kHotCells); }
};

void fill_row(std::span<double> row, Index y);
double inflow(int rank, int cell, Index step);
double forcing_of(std::span<const double> hot_levels);

// The three rows are read from -1 to the size of `out`.
void relax_row(const double* above, const double* here, const double* below, std::span<double> out,
               double forcing);

}  // namespace bench::relax
