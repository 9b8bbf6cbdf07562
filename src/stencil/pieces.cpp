// journal/stencil-task-graph.md has the measurements behind the constants.
#include "stencil/pieces.hpp"

namespace polder::stencil {
namespace {

// Of a piece, and so of a tile. The first is for grids of three dimensions.
constexpr std::array<Index, 2> kMostColumns{1024, 512};

// Cells come from memory once in a stage. But a longer one leaves more of a piece's width to its
// slopes.
constexpr Index kMostTravel = 64;

// All cells that a front could reach in a stage are stepped, though it seldom goes far. So where
// this share of the moving blocks lies at fronts, stages are short.
constexpr double kManyFronts = 0.03;
constexpr Index kStepsAmongFronts = 16;

// In rows or planes. Pieces are thinner than the second only where a thread would else have none.
constexpr Index kThickest = 256;
constexpr Index kThin = 24;
constexpr Index kThinner = 12;
constexpr Index kThinnest = 8;

// Pieces that can run at once, for each thread.
constexpr Index kChoice = 2;

// Pieces that rest cost planning too, so at least this share counts as moving.
constexpr double kLeastMoving = 0.25;

// So that two pieces with one between them are out of each other's reach.
Index least_thickness(const Grid& grid, Index steps) { return (steps + 1) * grid.reach; }

Piece measure(const Zone& zone, Index steps, const Frustum& shape) {
  Piece piece{shape};
  for (Index step = 0; step < steps; ++step) {
    zone.for_each_part(shape.at(step), step, [&](const Box3& part) {
      piece.hull = hull(piece.hull, part);
      piece.volume += part.size();
    });
  }
  return piece;
}

}  // namespace

Grain grain_for(const Grid& grid, const Box3& box, int threads, const Unrest& unrest) {
  const Index columns = kMostColumns.at(grid.first_axis) - kMostTravel;
  Grain grain{{kThickest, kThickest, columns}};
  const auto at_once_along = [&](std::size_t axis) {
    return std::max<Index>(1, ceiling_of(box.extent(axis), 2 * grain.cells[axis]));
  };
  const auto thin_for = [&](Index at_once, Index thinnest) {
    for (std::size_t axis = grid.first_axis; axis < 2; ++axis) {
      const Index pairs = ceiling_of(at_once, at_once_along(1 - axis) * at_once_along(2));
      grain.cells[axis] =
          std::min(grain.cells[axis], std::max(box.extent(axis) / (2 * pairs), thinnest));
    }
  };
  if (threads > 1) {
    const auto with_resting = static_cast<Index>(threads / std::max(unrest.moving, kLeastMoving));
    thin_for(kChoice * with_resting, kThin);
    thin_for(with_resting, kThinner);
    thin_for(threads, kThinnest);
  }
  const Index travel = std::min({kMostTravel, grain.cells[0] - 1, grain.cells[1] - 1});
  grain.steps = std::max<Index>(1, travel / grid.reach);
  if (unrest.at_fronts > kManyFronts * unrest.moving)
    grain.steps = std::min(grain.steps, kStepsAmongFronts);
  return grain;
}

std::vector<Piece> cut_into_pieces(const Grid& grid, const Zone& zone, Index steps,
                                   const Point3& size) {
  const Box3 all = measure(zone, steps, {grid.limits()}).hull;
  if (all.empty()) return {};
  Point3 counts;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const Index most = std::max<Index>(1, all.extent(axis) / least_thickness(grid, steps));
    counts[axis] = std::min(ceiling_of(all.extent(axis), size[axis]), most);
  }
  const auto shape_at = [&](const Point3& place) {
    Frustum shape{all};
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const auto set_side = [&](Index number, Index& first, Index& drift) {
        if (number == 0 || number == counts[axis]) return;
        drift = number % 2 == 0 ? grid.reach : -grid.reach;
        first = all.begin[axis] + all.extent(axis) * number / counts[axis] - drift * (steps / 2);
      };
      set_side(place[axis], shape.first.begin[axis], shape.drift.begin[axis]);
      set_side(place[axis] + 1, shape.first.end[axis], shape.drift.end[axis]);
    }
    return shape;
  };
  std::vector<Piece> pieces;
  for_each_point(intersection(Box3{{}, {2, 2, 2}}, Box3{{}, counts}), [&](const Point3& grows) {
    for_each_point({{}, counts}, [&](const Point3& place) {
      if (Point3{place[0] % 2, place[1] % 2, place[2] % 2} != grows) return;
      const Piece piece = measure(zone, steps, shape_at(place));
      if (piece.volume > 0) pieces.push_back(piece);
    });
  });
  return pieces;
}

}  // namespace polder::stencil
