#include "input/terrain_dikes.hpp"

#include <cmath>
#include <utility>

#include "core/stairs.hpp"
#include "input/watercourse.hpp"

namespace flood {
namespace {

constexpr float kLowestDike = 0.3F;  // m above the ground on both its sides

// Walls beyond the grid.
class Heights {
 public:
  Heights(const Problem& problem, const Window& cells)
      : cells_(cells & problem.grid()), values_(values_of(problem.bed, cells_)) {}

  float at(Index row, Index column) const {
    return cells_.contains(row, column)
               ? *Plane<const float>{values_.data(), cells_}.at(row, column)
               : kWall;
  }

 private:
  Window cells_;
  std::vector<float> values_;
};

// Of the gap in the breach's outermost cells on a side, in cells.
double drawn_length(const Breach& breach, Edge side) {
  const bool is_row = rows_toward(side) != 0;
  const auto axis = is_row ? &GridPoint::row : &GridPoint::column;
  const auto first = static_cast<double>(is_row ? breach.cells.top : breach.cells.left);
  const auto end = static_cast<double>(is_row ? breach.cells.bottom : breach.cells.right);
  const double from = (*breach.box)[0].*axis;
  const double to = (*breach.box)[1].*axis;
  if (end - first == 1) return to - from;
  return side == Edge::kNorth || side == Edge::kWest ? first + 1 - from : to - (end - 1);
}

// A side that runs along an uneven crest meets humps too. But their foot is high up on the dike, or
// the ground falls away beside them.
bool cuts_across(const Breach& breach, Edge side, const Heights& bed, float foot, float top) {
  const Window cells = cells_on(side, breach.cells);
  const Window beside = cells.shifted(rows_toward(side), columns_toward(side)) |
                        cells.shifted(-rows_toward(side), -columns_toward(side));
  float lowest = kWall;
  bool is_joined = false;
  for_each_cell(beside, [&](Index row, Index column) {
    lowest = std::min(lowest, bed.at(row, column));
    is_joined |= !breach.cells.contains(row, column) &&
                 bed.at(row, column) > std::max(foot + kLowestDike, breach.bottom);
  });
  return is_joined && foot < (top + std::max(lowest, breach.bottom)) / 2;
}

// If those cells cross a dike, one of their faces is enough to narrow the gap. To widen it takes
// all that are on the dike.
void add_flank(const Breach& breach, Edge side, const Problem& problem,
               std::vector<Crest>& flanks) {
  constexpr float kTolerance = 0.01F;
  const auto length = static_cast<float>(drawn_length(breach, side));
  if (std::abs(length - 1) < kTolerance) return;
  const Window cells = cells_on(side, breach.cells);
  const Heights bed(problem, cells.grown(1));
  const bool is_south = rows_toward(side) == 0;
  std::vector<Crest> faces;
  for_each_cell(cells | cells.shifted(is_south ? -1 : 0, is_south ? 0 : -1), [&](Index row,
                                                                                 Index column) {
    const CellFace face{row, column, is_south};
    faces.push_back(
        {face, std::max(bed.at(row, column), bed.at(face.next_row(), face.next_column())), length});
  });
  const CellFace first = faces.front().face;
  const CellFace last = faces.back().face;
  const float foot =
      std::max(bed.at(first.row, first.column), bed.at(last.next_row(), last.next_column()));
  const auto is_dike = [&](float height) {
    return height > std::max(foot + kLowestDike, breach.bottom) && height < kWall;
  };
  std::erase_if(faces, [&](const Crest& one) { return !is_dike(one.height); });
  if (faces.empty()) return;
  const Crest highest = std::ranges::max(faces, {}, &Crest::height);
  if (!cuts_across(breach, side, bed, foot, highest.height)) return;
  bool goes_on = false;
  for_each_cell(cells.shifted(rows_toward(side), columns_toward(side)),
                [&](Index row, Index column) { goes_on |= is_dike(bed.at(row, column)); });
  if (length < 1) {
    flanks.push_back(highest);
    // The rest of each cell still stands, or at an angle the water would go round that face.
    for_each_cell(cells, [&](Index row, Index column) {
      for (const Index way : {-1, 1}) {
        const Index y = is_south ? row : row + way;
        const Index x = is_south ? column + way : column;
        if (is_dike(bed.at(row, column)) && !breach.cells.contains(y, x) &&
            bed.at(y, x) < bed.at(row, column))
          flanks.push_back(
              {{std::min(row, y), std::min(column, x), !is_south}, bed.at(row, column), 0});
      }
    });
  } else if (goes_on) {
    flanks.insert(flanks.end(), faces.begin(), faces.end());
  }
}

// Each side leaves the way along it open, so two must not wall in the cell at their corner.
std::vector<Crest> with_open_corners(const std::vector<Crest>& flanks, const Window& cells) {
  std::vector<Crest> open = flanks;
  std::erase_if(open, [&](const Crest& one) {
    return one.length == 0 && std::ranges::any_of(flanks, [&](const Crest& other) {
             return other.length == 0 && other.face.is_south != one.face.is_south &&
                    (other.face.both_cells() & cells) == (one.face.both_cells() & cells);
           });
  });
  return open;
}

// The high cells that a breach lowers, and the low ground that they part.
class DikeCut {
 public:
  DikeCut(const Breach& breach, const Problem& problem)
      : breach_(breach),
        near_(breach.cells.size() <= kMostCells ? breach.cells.grown(kMargin) & problem.grid()
                                                : Window{}),
        bed_(problem, near_) {
    float foot = kWall;
    for_each_cell(near_, [&](Index row, Index column) {
      const float height = bed_.at(row, column);
      foot = std::min(foot, height);
      if (breach.cells.contains(row, column) && height < kWall) top_ = std::max(top_, height);
    });
    foot = std::max(foot, breach.bottom);
    if (top_ < foot + kLowestDike) return;
    flank_ = (top_ + foot) / 2;
    std::vector<char> is_seen(near_.size());
    for_each_cell(near_, [&](Index row, Index column) {
      if (auto faces = faces_of_side(row, column, {is_seen.data(), near_}); !faces.empty())
        sides_.push_back(std::move(faces));
    });
  }

  float top() const { return top_; }
  bool parts_two_sides() const { return sides_.size() == 2; }

  // If the faces towards one side are longer than the dike is in the box, they share that length.
  std::vector<Crest> narrowing() const {
    constexpr double kTolerance = 0.05;
    if (!parts_two_sides()) return {};
    std::vector<Crest> faces = std::ranges::min(sides_, {}, &std::vector<Crest>::size);
    const double length = chord_of(*breach_.box, direction());
    const double share = length / static_cast<double>(faces.size());
    if (!(length <= kWidestNarrows && share < 1 - kTolerance)) return {};
    for (Crest& face : faces) face.length = static_cast<float>(share);
    return faces;
  }

 private:
  static constexpr Index kMargin = 3;
  static constexpr std::size_t kMostCells = 10'000;  // beside which one cell does not matter

  bool is_dike(Index row, Index column) const {
    return bed_.at(row, column) > flank_ && bed_.at(row, column) < kWall;
  }

  // Those between the lowered cells and all low ground that this cell is joined to.
  std::vector<Crest> faces_of_side(Index first_row, Index first_column,
                                   const Plane<char>& is_seen) const {
    std::vector<Crest> faces;
    std::vector<std::pair<Index, Index>> waiting;
    const auto reach = [&](Index row, Index column) {
      if (bed_.at(row, column) <= flank_ && !std::exchange(*is_seen.at(row, column), 1))
        waiting.emplace_back(row, column);
    };
    for (reach(first_row, first_column); !waiting.empty();) {
      const auto [row, column] = waiting.back();
      waiting.pop_back();
      for (const Edge way : {Edge::kNorth, Edge::kEast, Edge::kSouth, Edge::kWest}) {
        const Index y = row + rows_toward(way);
        const Index x = column + columns_toward(way);
        reach(y, x);
        if (breach_.cells.contains(y, x) && is_dike(y, x))
          faces.push_back({{std::min(row, y), std::min(column, x), x == column}, bed_.at(y, x)});
      }
    }
    return faces;
  }

  // The axis along which the dike's cells spread most.
  Segment direction() const {
    std::vector<GridPoint> cells;
    GridPoint sum;
    for_each_cell(near_, [&](Index row, Index column) {
      if (!is_dike(row, column)) return;
      cells.push_back({static_cast<double>(row), static_cast<double>(column)});
      sum = {sum.row + cells.back().row, sum.column + cells.back().column};
    });
    double unlike = 0;  // the cosine and the sine of twice its angle, times `size`
    double alike = 0;
    for (const GridPoint& cell : cells) {
      const double down = cell.row - sum.row / static_cast<double>(cells.size());
      const double across = cell.column - sum.column / static_cast<double>(cells.size());
      unlike += down * down - across * across;
      alike += 2 * down * across;
    }
    const double size = std::max(std::sqrt(unlike * unlike + alike * alike), std::abs(unlike));
    return {{{}, {std::sqrt(size + unlike), std::sqrt(size - unlike)}}};
  }

  const Breach& breach_;
  Window near_;
  Heights bed_;
  float top_ = -kWall;
  float flank_ = kWall;  // higher ground is the dike
  std::vector<std::vector<Crest>> sides_;
};

Window cell_under(const GridPoint& point) {
  return Window{0, 0, 1, 1}.shifted(static_cast<Index>(std::floor(point.row)),
                                    static_cast<Index>(std::floor(point.column)));
}

}  // namespace

std::vector<Crest> flanks_in_terrain(const Breach& breach, const Problem& problem) {
  std::vector<Crest> flanks;
  add_flank(breach, Edge::kNorth, problem, flanks);
  add_flank(breach, Edge::kWest, problem, flanks);
  if (breach.cells.rows() > 1) add_flank(breach, Edge::kSouth, problem, flanks);
  if (breach.cells.columns() > 1) add_flank(breach, Edge::kEast, problem, flanks);
  if (!flanks.empty()) return with_open_corners(flanks, breach.cells);
  return DikeCut(breach, problem).narrowing();
}

bool opens_dike(const Breach& breach, float least_top, const Problem& problem) {
  const DikeCut cut(breach, problem);
  return cut.parts_two_sides() && cut.top() >= least_top;
}

double share_before_bank(const Segment& way, float wet_level, const Problem& problem) {
  constexpr double kSamplesInACell = 4;
  const auto samples = static_cast<int>(std::ceil(length_of(way) * kSamplesInACell));
  if (samples == 0) return 1;
  Window last = cell_under(way[0]);
  const Heights bed(problem, last | cell_under(way[1]));
  const float highest = std::max(bed.at(last.top, last.left) + kLowestDike, wet_level);
  for (int sample = 1; sample <= samples; ++sample) {
    const Window cell = cell_under(point_on(way, static_cast<double>(sample) / samples));
    // No water passes between two cells that touch at a corner.
    const float corner = std::min(bed.at(last.top, cell.left), bed.at(cell.top, last.left));
    if (std::max(bed.at(cell.top, cell.left), corner) > highest) return (sample - 1.0) / samples;
    last = cell;
  }
  return 1;
}

}  // namespace flood
