#include "core/coarse_problem.hpp"

#include <numeric>

#include "core/parallel.hpp"

namespace flood {
namespace {

constexpr Index kMostSamplesAlong = 8;

Window patches_of(const Window& cells, Index side) {
  return {cells.top / side, cells.left / side, (cells.bottom + side - 1) / side,
          (cells.right + side - 1) / side};
}

class Coarsener {
 public:
  Coarsener(const Problem& fine, CoarseProblem& coarse)
      : fine_(fine), side_(coarse.side), patches_(coarse.patches), problem_(coarse.problem) {}

  void take_ground() {
    const Window grid = patches_of(fine_.grid(), side_);
    problem_.rows = grid.rows();
    problem_.columns = grid.columns();
    problem_.cell_size = fine_.cell_size * static_cast<double>(side_);
    problem_.dry_depth = fine_.dry_depth;
    problem_.start_time = fine_.start_time;
    problem_.duration = fine_.duration;
    problem_.bed = field(kWall, bed_of);
    problem_.manning_field =
        field(1, [](const Patch& patch) { return std::sqrt(patch.roughness_sum / patch.samples); });
    if (fine_.has_infiltration())
      problem_.infiltration_field =
          field(0, [](const Patch& patch) { return patch.infiltration_sum / patch.samples; });
    problem_.initial_depth = field(0, [](const Patch& patch) {
      return patch.wet_samples > 0 ? patch.level_sum / patch.wet_samples - bed_of(patch) : 0;
    });
  }

  void take_boundaries() {
    for (const Inflow& inflow : fine_.inflows) {
      const Window cells = patches_of(
          std::accumulate(inflow.cells.begin(), inflow.cells.end(), Window(), std::bit_or()),
          side_);
      std::vector<float> beds(cells.size());
      problem_.bed(cells, beds);
      const std::size_t ground = beds.size() - std::ranges::count(beds, kWall);
      if (ground > 0)
        problem_.inflows.push_back({{cells}, inflow.discharge, [ground] { return ground; }});
    }
    std::size_t points = 0;
    for (Level level : fine_.levels) {
      const CoastPlace first(points, 0);
      const CoastPlace end(points += level.points.size(), 0);
      if (level.mask)
        level.mask = field(0, [=](const Patch& patch) {
          return patch.held >= first && patch.held < end ? 1.0F : 0.0F;
        });
      for (LevelPoint& point : level.points) {
        point.row /= static_cast<double>(side_);
        point.column /= static_cast<double>(side_);
      }
      problem_.levels.push_back(std::move(level));
    }
    // No samples are taken of an outflow's mask.
    for (Outflow outflow : fine_.outflows) {
      outflow.mask = nullptr;
      if (outflow.box) outflow.box = patches_of(*outflow.box, side_).grown(1);
      if (outflow.box || outflow.edge) problem_.outflows.push_back(std::move(outflow));
    }
  }

  void take_weather() {
    for (const Rain& rain : fine_.rains)
      problem_.rains.push_back({patches_of(rain.cells, side_), rain.rate});
    for (RainGrid grid : fine_.rain_grids) {
      grid.pixel_over = at_middles(grid.pixel_over, grid.cells);
      grid.cells = patches_of(grid.cells, side_);
      problem_.rain_grids.push_back(std::move(grid));
    }
    problem_.air = fine_.air;
    problem_.air.globe = at_middles(fine_.air.globe, fine_.grid());
    for_each_value(problem_.air, [side = side_](AirValue& value) {
      if (!value.grids) return;
      value.grids->pixel_size /= static_cast<double>(side);
      value.grids->read = [read = value.grids->read, side](std::size_t time, const Window& nodes,
                                                           Index spacing) {
        return read(time, nodes, spacing * side);
      };
    });
  }

  // Pipes carry too little to matter.
  void take_structures() {
    // The faces on the lines between the patches' middles make a wall with no gap.
    for (const Levee& levee : fine_.levees) {
      Levee coarse = levee;
      coarse.crests.clear();
      for (Crest crest : levee.crests) {
        CellFace& face = crest.face;
        const Index row = middle_before(face.row, fine_.rows);
        const Index column = middle_before(face.column, fine_.columns);
        const bool is_on_line = face.is_south ? face.column == middle_of(column, fine_.columns)
                                              : face.row == middle_of(row, fine_.rows);
        face = {row, column, face.is_south};
        if (is_on_line && (face.both_cells() & problem_.grid()) == face.both_cells())
          coarse.crests.push_back(crest);
      }
      if (!coarse.crests.empty()) problem_.levees.push_back(std::move(coarse));
    }
    problem_.breaches = fine_.breaches;
    for (Breach& breach : problem_.breaches) {
      breach.cells = patches_of(breach.cells, side_);
      breach.box.reset();
      breach.flanks.clear();
    }
  }

 private:
  // Along an axis of so many cells: a patch's middle cell, and the last patch whose middle is not
  // after a cell.
  Index middle_of(Index patch, Index cells) const {
    return std::min(patch * side_ + side_ / 2, cells - 1);
  }
  Index middle_before(Index cell, Index cells) const {
    return cell / side_ - (cell < middle_of(cell / side_, cells) ? 1 : 0);
  }

  // Below the mean, so that a river which is narrower than a patch keeps its course.
  static float bed_of(const Patch& patch) {
    return (patch.bed_sum / patch.samples + patch.lowest_bed) / 2;
  }

  Field field(float of_wall, const std::function<float(const Patch&)>& value) const {
    return [=, patches = patches_, grid = problem_.grid()](const Window& window,
                                                           std::span<float> values) {
      for_each_cell(window, [&, next = values.begin()](Index row, Index column) mutable {
        const Patch& patch = *Plane<const Patch>{patches->data(), grid}.at(row, column);
        *next++ = patch.samples > 0 ? value(patch) : of_wall;
      });
    };
  }

  template <class Value>
  std::function<Value(Index, Index)> at_middles(const std::function<Value(Index, Index)>& at_cell,
                                                const Window& cells) const {
    return [=, side = side_](Index row, Index column) {
      return at_cell(std::clamp(row * side + side / 2, cells.top, cells.bottom - 1),
                     std::clamp(column * side + side / 2, cells.left, cells.right - 1));
    };
  }

  const Problem& fine_;
  Index side_;
  std::shared_ptr<const std::vector<Patch>> patches_;
  Problem& problem_;
};

}  // namespace

void Patch::operator+=(const Patch& other) {
  samples += other.samples;
  bed_sum += other.bed_sum;
  roughness_sum += other.roughness_sum;
  infiltration_sum += other.infiltration_sum;
  wet_samples += other.wet_samples;
  level_sum += other.level_sum;
  held = std::max(held, other.held);
  if (other.lowest_bed >= lowest_bed) return;
  lowest_bed = other.lowest_bed;
  lowest_row = other.lowest_row;
  lowest_column = other.lowest_column;
}

// The work falls with the cube of the side.
Index patch_side(const Problem& problem, int cores) {
  constexpr double kTimesFaster = 30;
  constexpr double kLeastSide = 7;
  constexpr double kMostPatches = 40'000;
  return std::lround(
      std::max({kLeastSide, std::cbrt(kTimesFaster * cores),
                std::sqrt(static_cast<double>(problem.grid().size()) / kMostPatches)}));
}

std::vector<Patch> sample_patches(const Problem& problem, Index side, const GroundView& ground,
                                  const Plane<const float>& depth) {
  const Index gap = (side + kMostSamplesAlong - 1) / kMostSamplesAlong;
  const Index across = patches_of(problem.grid(), side).columns();
  const auto first_sample = [&](Index from) { return from + (gap - from % side % gap) % gap; };
  std::vector<Patch> patches;
  for (const Window& cells : tiles_of(depth.window, side, side)) {
    Patch patch{static_cast<std::int32_t>(cells.top / side * across + cells.left / side)};
    for (Index row = first_sample(cells.top); row < cells.bottom; row += gap) {
      for (Index column = first_sample(cells.left); column < cells.right; column += gap) {
        if (ground.is_wall(row, column)) continue;
        const float bed = *ground.bed.at(row, column);
        const float wet = *depth.at(row, column) >= problem.arrival_depth ? 1 : 0;
        patch += {0,
                  1,
                  bed,
                  ground.roughness_at(row, column),
                  ground.infiltration.data ? *ground.infiltration.at(row, column)
                                           : ground.uniform_infiltration,
                  wet,
                  wet * (bed + *depth.at(row, column)),
                  {},
                  bed,
                  static_cast<std::int32_t>(row),
                  static_cast<std::int32_t>(column)};
      }
    }
    if (ground.has_mask_in(cells)) {  // which may be one cell wide
      for_each_cell(cells, [&](Index row, Index column) {
        patch.held = std::max(patch.held, *ground.masks.at(row, column));
      });
    }
    if (patch.samples > 0) patches.push_back(patch);
  }
  return patches;
}

CoarseProblem::CoarseProblem(const Problem& fine, Index side, std::span<const Patch> parts)
    : side(side) {
  std::vector<Patch> all(patches_of(fine.grid(), side).size());
  for (const Patch& part : parts) all[part.number] += part;
  patches = std::make_shared<const std::vector<Patch>>(std::move(all));
  Coarsener coarsener(fine, *this);
  coarsener.take_ground();
  coarsener.take_boundaries();
  coarsener.take_weather();
  coarsener.take_structures();
}

}  // namespace flood
