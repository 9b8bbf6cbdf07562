#include "mpi/flood/wet_chunks.hpp"

#include <cstring>

namespace bench {
namespace {

using flood::Index;
using flood::Window;

// Calls `visit` with each run of flags that are set in a row of `chunks`.
void for_each_run(const flood::Plane<std::uint8_t>& flags, const Window& chunks, Index row,
                  auto visit) {
  const auto find = [&](int flag, Index from) {
    const std::uint8_t* first = flags.at(row, from);
    const void* found = std::memchr(first, flag, chunks.right - from);
    return found != nullptr ? from + (static_cast<const std::uint8_t*>(found) - first)
                            : chunks.right;
  };
  for (Index left = find(1, chunks.left); left < chunks.right;) {
    const Index right = find(0, left);
    visit(Window{row, left, row + 1, right});
    left = find(1, right);
  }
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
    for_each_run(flags, chunks, row, [&](const Window& run) {
      for (Index column = run.left; column < run.right; ++column) {
        if (!rests(cells_of({row, column, row + 1, column + 1}) & cells)) mark_chunk(row, column);
      }
    });
  }
}

// A run joins the box above it if their columns are the same, since each box costs a row of faces.
void WetChunks::for_each_active(const Window& cells, const Visit& visit) {
  const Window chunks = chunks_of(cells);
  boxes_.clear();
  for (Index row = chunks.top; row < chunks.bottom; ++row) {
    for_each_run(active_, chunks, row, [&](const Window& run) {
      const auto above = std::ranges::find_if(boxes_, [&](const Window& box) {
        return box.bottom == row && box.left == run.left && box.right == run.right;
      });
      if (above == boxes_.end()) return boxes_.push_back(run);
      above->bottom = run.bottom;
    });
  }
  for (const Window& box : boxes_) visit(cells_of(box) & cells);
}

}  // namespace bench
