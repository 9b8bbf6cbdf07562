// What the two versions of each kernel share: their arguments, their data and their inner loops.
#pragma once

#include <CLI/CLI.hpp>

#include "common/hash.hpp"
#include "common/timing.hpp"

namespace bench {

using Index = std::int64_t;

inline constexpr Index kTableCellsPerRank = Index{1} << 20;
inline constexpr Index kEntriesPerRow = 16;

struct Task {
  std::string kernel;
  Index size = 0;
  Index steps = 0;
  bool skewed = false;

  void add_options(CLI::App& app) {
    app.add_option("kernel", kernel)
        ->required()
        ->check(CLI::IsMember({"stencil", "transpose", "updates", "sparse"}));
    app.add_option("size", size, "Cells on a side, updates of a rank in a step, or rows")
        ->required();
    app.add_option("steps", steps, "Of which the first few are not timed")->required();
    app.add_flag("--skewed", skewed, "Random indices favour the first cells");
  }

  // Rank 0 says how long `body` took in each step of the loop, with whatever ends a step.
  void time(int rank, auto&& loop, const auto& body) const {
    Laps laps;
    for (auto&& step : loop) {
      laps.lap();
      body(step);
    }
    laps.lap();
    if (rank == 0) laps.print(kernel);
  }

  Index random_index(std::uint64_t key, Index cells) const {
    const double even = static_cast<double>(mix(key) >> 11) / 0x1p53;
    return static_cast<Index>((skewed ? even * even * even : even) * static_cast<double>(cells));
  }
};

// The inner loops are never inlined, so that both versions run the same instructions.
[[gnu::noinline]] inline void smooth_row(const double* above, const double* row,
                                         const double* below, double* __restrict out, Index count) {
  for (Index x = 0; x < count; ++x) {
    out[x] = 0.2 * (row[x] + row[x - 1] + row[x + 1] + above[x] + below[x]);
  }
}

// Adds a block of `rows` by `columns` cells to its mirror image, in squares that fit the cache.
[[gnu::noinline]] inline void add_transposed(const double* block, Index rows, Index columns,
                                             double* out, Index out_stride) {
  constexpr Index kSide = 32;
  for (Index top = 0; top < rows; top += kSide) {
    for (Index left = 0; left < columns; left += kSide) {
      for (Index x = left; x < std::min(left + kSide, columns); ++x) {
        for (Index y = top; y < std::min(top + kSide, rows); ++y) {
          out[x * out_stride + y] += block[y * columns + x];
        }
      }
    }
  }
}

// The rows [first, end) of a matrix whose entries are all equal.
class SparseRows {
 public:
  SparseRows(const Task& task, Index first, Index end) {
    for (Index entry = first * kEntriesPerRow; entry < end * kEntriesPerRow; ++entry) {
      columns_.push_back(static_cast<std::int32_t>(task.random_index(entry, task.size)));
    }
  }

  [[gnu::noinline]] void multiply(const double* vector, std::span<double> out) const {
    for (std::size_t row = 0; row < out.size(); ++row) {
      double sum = 0;
      for (Index k = 0; k < kEntriesPerRow; ++k) sum += vector[columns_[row * kEntriesPerRow + k]];
      out[row] = sum / 4;
    }
  }

 private:
  std::vector<std::int32_t> columns_;
};

}  // namespace bench
