// Times a five-point stencil through checked views, and through the pointers of their rows.
#include <fmt/core.h>

#include <polder/polder.hpp>

#include "common/timing.hpp"

namespace {

using polder::Index;

template <class T>
void through_views(const polder::View<const T, 2> now, const polder::View<T, 2> next) {
  const polder::Box<2> tile = now.tile();
  for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
    for (Index x = tile.begin[1]; x < tile.end[1]; ++x) {
      next(y, x) = now(y, x) + now(y, x - 1) + now(y, x + 1) - now(y - 1, x) - now(y + 1, x);
    }
  }
}

template <class T>
void through_rows(const polder::View<const T, 2> now, const polder::View<T, 2> next) {
  const polder::Box<2> tile = now.tile();
  for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
    const T* above = now.row(y - 1);
    const T* row = now.row(y);
    const T* below = now.row(y + 1);
    T* out = next.row(y);
    for (Index x = 0; x < tile.extent(1); ++x) {
      out[x] = row[x] + row[x - 1] + row[x + 1] - above[x] - below[x];
    }
  }
}

template <class T>
void compare(polder::Job& job, std::string_view type, Index side, Index steps) {
  const std::string name = fmt::format("{}, {} square", type, side);
  const auto grid = job.array<T>(name, {side, side}, {polder::halo(1), polder::Access::kClosed});
  std::array<double, 2> best_ns{1e9, 1e9};
  for (auto& step : job.supersteps(steps)) {
    const Index checked = step.number() % 2;
    const auto now = step.read(grid);
    const auto next = step.overwrite(grid);
    const auto start = bench::Clock::now();
    checked ? through_views(now, next) : through_rows(now, next);
    const double ns = 1e9 * bench::seconds_since(start) / static_cast<double>(side * side);
    best_ns.at(checked) = std::min(best_ns.at(checked), ns);
  }
  fmt::print("{}: rows {:.2f} ns a cell, views {:.2f}, ratio {:.2f}\n", name, best_ns[0],
             best_ns[1], best_ns[1] / best_ns[0]);
}

}  // namespace

int main() {  // NOLINT(bugprone-exception-escape): Polder reports it
  polder::Job job;
  for (const auto& [side, steps] : {std::pair(200, 2000), {4000, 20}}) {
    compare<double>(job, "double", side, steps);
    compare<std::uint64_t>(job, "integer", side, steps);
  }
}
