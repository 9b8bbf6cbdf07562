#include "input/gap_checks.hpp"

#include <algorithm>
#include <limits>
#include <set>
#include <span>

#include "core/parallel.hpp"
#include "input/gap_dams.hpp"
#include "input/gap_shapes.hpp"
#include "input/refuse.hpp"
#include "input/watercourse.hpp"

namespace flood {
namespace {

constexpr Index kLongestDike = 128;  // cells each way from a pipe that passes through it

Field from_memory(const Field& field, const Plane<const float>& known) {
  return [&field, known](const Window& window, std::span<float> values) {
    if ((window & known.window) != window) return field(window, values);
    for (Index row = window.top; row < window.bottom; ++row) {
      std::copy_n(known.at(row, window.left), window.columns(),
                  &values[(row - window.top) * window.columns()]);
    }
  };
}

class GapSearch {
 public:
  GapSearch(const Terrain& terrain, const Problem& problem, const Field& bed, const GapWater& water)
      : terrain_(terrain), problem_(problem), bed_(bed), water_(water) {}

  // Throws InputError at a seam or a missing tile. Their remedies do more than that of a dam, so
  // dams are only noted.
  void search(const Window& tile) {
    const auto is_wall = [](float height) { return height >= kWall; };
    if (std::ranges::count_if(values_of(bed_, tile), is_wall) == 0) return;
    const Window around = tile.grown(1) & problem_.grid();
    const std::vector<float> heights = values_of(bed_, around);
    if (std::ranges::count_if(heights, is_wall) == std::ssize(heights)) return;
    const Plane<const float> bed{heights.data(), around};
    std::set<Spot> shore;
    for_each_cell(tile, [&](Index row, Index column) {
      if (!is_wall(*bed.at(row, column)) || Spot{row, column}.is_in_any(terrain_.walls())) return;
      bool is_on_shore = false;
      for_each_cell(Spot{row, column}.cell().grown(1) & around, [&](Index y, Index x) {
        if (is_wall(*bed.at(y, x))) return;
        is_on_shore = true;
        shore.insert({y, x});
      });
      if (is_on_shore) refuse_shapes({row, column});
    });
    for (const Spot& foot : shore) note_dam(foot);
  }

  std::string refusal;

 private:
  bool is_in_seam(const Spot& gap, double cell_metres) {
    return std::ranges::any_of(std::span(kWays).first(2), [&](const Spot& way) {
      const auto span = span_through(map_, gap, way, kWidestSeam);
      return span && crosses_seam(map_, *span, cell_metres);
    });
  }

  // Who leads a pipe through a seam takes it for a dike. There it need not be longer than a house.
  bool is_near_pipe_through_seam(const Spot& gap) {
    return std::ranges::any_of(problem_.pipes, [&](const Pipe& pipe) {
      const auto& [from, to] = pipe.stated;
      if (!from.cell().grown(kLongestDike).contains(gap.row, gap.column)) return false;
      const Spot way{to.row - from.row, to.column - from.column};
      const Index steps = std::max(std::abs(way.row), std::abs(way.column));
      for (Index step = 0; step < steps; ++step) {
        const Spot at{from.row + way.row * step / steps, from.column + way.column * step / steps};
        // A slanting line can slip between two cells.
        for (const Spot& near : {at, at + kWays[0]}) {
          if (map_.is_gap(near) && is_in_seam(near, HUGE_VAL)) return true;
        }
      }
      return false;
    });
  }

  void refuse_shapes(const Spot& gap) {
    if (is_in_seam(gap, problem_.cell_size) && !is_near_pipe_through_seam(gap)) {
      const bool is_left_over = terrain_.raster().file().fill.has_word;
      throw InputError(
          words(gap, "is part of a long, thin seam, as between two tiles",
                is_left_over ? gap.cell().grown(kWidestSeam) & problem_.grid() : Window{}));
    }
    if (const auto tile = missing_tile_at(map_, gap, problem_.cell_size))
      throw InputError(words(gap, "is a corner of a rectangle, as of a missing tile", *tile));
  }

  void note_dam(const Spot& foot) {
    if (!refusal.empty() || std::ranges::any_of(problem_.outflows, &Outflow::is_spillway)) return;
    const auto dam = dam_at(problem_, map_, water_, foot);
    if (!dam) return;
    refusal = words(dam->gap,
                    fmt::format("closes a valley that goes on at {}. It can hold back over {:.0f} "
                                "m3 of this forecast's water, over {:g} m deep",
                                position(dam->beyond), dam->held, dam->rise),
                    dam->hole);
  }

  std::string position(const Spot& at) const {
    return fmt::format("x = {:.10g}, y = {:.10g}",
                       terrain_.placement().x(static_cast<double>(at.column) + 0.5),
                       terrain_.placement().y(static_cast<double>(at.row) + 0.5));
  }

  // With no `hole`, the remedy is to fill all seams.
  std::string words(const Spot& gap, std::string_view finding, const Window& hole) const {
    const RasterFile& file = terrain_.raster().file();
    const Placement& map = terrain_.placement();
    std::vector<std::array<double, 4>> boxes = file.fill.boxes;
    if (!hole.empty()) {
      boxes.push_back(
          {map.x(static_cast<double>(hole.left)), map.y(static_cast<double>(hole.bottom)),
           map.x(static_cast<double>(hole.right)), map.y(static_cast<double>(hole.top))});
    }
    std::vector<std::string> fill(file.fill.has_word || hole.empty() ? 1 : 0, R"("seams")");
    for (const auto& box : boxes) fill.push_back(fmt::format("[{:.12g}]", fmt::join(box, ", ")));
    return fmt::format(
        "{}: NODATA at {} {}. NODATA is a wall of any height. If ground is missing there, mend the "
        "terrain, or fill it from the ground around: {}. If all walls are meant, state {}",
        file.path, position(gap), finding,
        file.stating(fmt::format("fill = [{}]", fmt::join(fill, ", "))),
        file.stating(R"(walls = "all")"));
  }

  const Terrain& terrain_;
  const Problem& problem_;
  const Field& bed_;
  const GapWater& water_;
  HeightMap map_{problem_.grid(), [this](const Window& window) {
                   const std::vector<float> bed = values_of(bed_, window);
                   std::vector<double> heights(bed.begin(), bed.end());
                   std::ranges::replace(heights, kWall, std::numeric_limits<double>::quiet_NaN());
                   return heights;
                 }};
};

}  // namespace

GapCheck gap_check(const Terrain& terrain) {
  if (terrain.raster().file().walls.has_word) return nullptr;
  return [terrain](const Problem& problem, const Window& cells, const Plane<const float>& known) {
    const Field bed = from_memory(problem.bed, known);
    const GapWater water(problem);
    const std::vector<Window> parts = tiles_of(cells & problem.grid(), 512, 1024);
    std::vector<std::string> found(parts.size());
    in_parallel(parts.size(), [&](std::size_t part) {
      GapSearch search(terrain, problem, bed, water);
      for (const Window& tile :
           tiles_of(parts[part], HeightMap::kTileRows, HeightMap::kTileColumns))
        search.search(tile);
      found[part] = search.refusal;
    });
    for (const std::string& refusal : found) {
      if (!refusal.empty()) throw InputError(refusal);
    }
  };
}

}  // namespace flood
