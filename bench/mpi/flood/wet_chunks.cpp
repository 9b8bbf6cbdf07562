#include "mpi/flood/wet_chunks.hpp"

#include <cstring>

namespace bench {
namespace {

using flood::Index;
using flood::Window;

// The first and the last column of a row that has its flag set, as a window of that row.
Window flagged(const flood::Plane<std::uint8_t>& flags, const Window& chunks, Index row) {
  const std::uint8_t* line = flags.at(row, chunks.left);
  const auto column_of = [&](const void* flag) {
    return chunks.left + (static_cast<const std::uint8_t*>(flag) - line);
  };
  const void* first = std::memchr(line, 1, chunks.columns());
  if (first == nullptr) return {};
  return {row, column_of(first), row + 1, column_of(memrchr(line, 1, chunks.columns())) + 1};
}

}  // namespace

WetChunks::WetChunks(const Window& window) : window_(window) {
  const Window chunks = chunks_of(window).grown(1);
  memory_.resize(3 * chunks.size());
  dry_ = {memory_.data(), chunks};
  shore_ = {dry_.data + chunks.size(), chunks};
  active_ = {shore_.data + chunks.size(), chunks};
  std::fill_n(dry_.data, chunks.size(), 1);
}

Window WetChunks::chunks_of(const Window& cells) const {
  if (cells.empty()) return {};
  return {(cells.top - window_.top) / kRows, (cells.left - window_.left) / kColumns,
          (cells.bottom - 1 - window_.top) / kRows + 1,
          (cells.right - 1 - window_.left) / kColumns + 1};
}

Window WetChunks::cells_of(const Window& chunks) const {
  return {window_.top + chunks.top * kRows, window_.left + chunks.left * kColumns,
          window_.top + chunks.bottom * kRows, window_.left + chunks.right * kColumns};
}

void WetChunks::mark_chunk(Index row, Index column) {
  *dry_.at(row, column) = 0;
  for (Index near_row = row - 1; near_row <= row + 1; ++near_row) {
    for (Index near_column = column - 1; near_column <= column + 1; ++near_column) {
      *active_.at(near_row, near_column) = 1;
      *shore_.at(near_row, near_column) = *dry_.at(near_row, near_column);
    }
  }
}

void WetChunks::mark(const Window& cells) {
  survey(cells & window_, [](const Window&) { return false; });
}

void WetChunks::survey(const Window& cells, const Rests& rests) {
  survey_flagged(dry_, cells, rests);
}

void WetChunks::survey_shore(const Window& cells, const Rests& rests) {
  survey_flagged(shore_, cells, rests);
}

void WetChunks::survey_flagged(const Flags& flags, const Window& cells, const Rests& rests) {
  const Window chunks = chunks_of(cells);
  for (Index row = chunks.top; row < chunks.bottom; ++row) {
    const Window run = flagged(flags, chunks, row);
    for (Index column = run.left; column < run.right; ++column) {
      const bool is_flagged = *flags.at(row, column) != 0;
      if (is_flagged && !rests(cells_of({row, column, row + 1, column + 1}) & cells)) {
        mark_chunk(row, column);
      }
    }
  }
}

void WetChunks::for_each_active(const Window& cells, const Visit& visit) const {
  const Window chunks = chunks_of(cells);
  Window gathered;
  for (Index row = chunks.top; row <= chunks.bottom; ++row) {
    const Window run = row < chunks.bottom ? flagged(active_, chunks, row) : Window{};
    if (!run.empty() && run.left == gathered.left && run.right == gathered.right) {
      gathered.bottom = run.bottom;
      continue;
    }
    if (!gathered.empty()) visit(cells_of(gathered) & cells);
    gathered = run;
  }
}

}  // namespace bench
