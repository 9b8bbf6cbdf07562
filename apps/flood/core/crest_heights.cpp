#include "core/crest_heights.hpp"

#include <algorithm>

namespace flood {
namespace {

constexpr double kNone = -kWall;

}  // namespace

CrestHeights::CrestHeights(const Problem& problem, const Window& cells, Gates gates)
    : window_(cells.grown(1)), is_at_crest_(window_.size()) {
  for (const Levee& levee : problem.levees) {
    if (levee.gate && gates == Gates::kLeftOut) continue;
    for (const Crest& crest : levee.crests) {
      const CellFace& face = crest.face;
      if ((face.both_cells() & cells).empty()) continue;
      const double height = levee.gate ? std::ranges::max(levee.gate->values) : crest.height;
      double& highest =
          heights_.try_emplace({face.row, face.column, face.is_south}, height).first->second;
      highest = std::max(highest, height);
      for_each_cell(face.both_cells(), [&](Index row, Index column) {
        is_at_crest_[index_of({row, column})] = true;
      });
    }
  }
}

double CrestHeights::between(const Cell& one, const Cell& other) const {
  if (!is_at_crest(one) && !is_at_crest(other)) return kNone;
  const auto down = [&](Index column) {
    return other.row == one.row ? kNone : height(std::min(other.row, one.row), column, true);
  };
  const auto across = [&](Index row) {
    return other.column == one.column ? kNone
                                      : height(row, std::min(other.column, one.column), false);
  };
  return std::min(std::max(down(one.column), across(other.row)),
                  std::max(across(one.row), down(other.column)));
}

double CrestHeights::height(Index row, Index column, bool is_south) const {
  const auto found = heights_.find({row, column, is_south});
  return found == heights_.end() ? kNone : found->second;
}

std::size_t CrestHeights::index_of(const Cell& cell) const {
  return (cell.row - window_.top) * window_.columns() + cell.column - window_.left;
}

bool CrestHeights::is_at_crest(const Cell& cell) const {
  const Window alone{cell.row, cell.column, cell.row + 1, cell.column + 1};
  return !(alone & window_).empty() && is_at_crest_[index_of(cell)];
}

}  // namespace flood
