#include "input/gap_checks.hpp"

#include <algorithm>
#include <future>
#include <limits>
#include <set>
#include <span>

#include "core/outlets.hpp"
#include "core/parallel.hpp"
#include "input/gap_dams.hpp"
#include "input/gap_shapes.hpp"
#include "input/refuse.hpp"
#include "input/watercourse.hpp"

namespace flood {
namespace {

constexpr double kMostSetUp = 2;     // m, of a sea above its held level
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

// The scenario has given its water a way out.
bool is_drained(const Problem& problem, const Spot& foot, const Dam& dam) {
  const std::set<Spot> pond(dam.pond.begin(), dam.pond.end());
  for (const Pipe& pipe : problem.pipes) {
    for (const auto& [from, to] : pipe.strands) {
      if (pond.contains({from.row, from.column}) || pond.contains({to.row, to.column})) return true;
    }
  }
  const auto is_in_pond = [&](const Outlet& one) { return pond.contains({one.row, one.column}); };
  return std::ranges::any_of(find_outlets(problem, foot.cell().grown(kWidestSeam) & problem.grid()),
                             is_in_pond);
}

bool is_below_sea(const Problem& problem, double floor) {
  double highest = problem.initial_level.value_or(-kWall);
  for (const Level& level : problem.levels) {
    for (const LevelPoint& point : level.points) {
      if (point.level.feed && !problem.feeds[*point.level.feed].is_editable) return true;
      highest = std::max(highest, std::ranges::max(point.level.values));
    }
  }
  return floor < highest + kMostSetUp;
}

// The ponds that the inflows fill on their ways. Each way is followed when it is first needed.
class Rivers {
 public:
  explicit Rivers(const Problem& problem) {
    for (const Inflow& inflow : problem.inflows) {
      const Window& cells = inflow.cells[inflow.cells.size() / 2];
      const Spot at{(cells.top + cells.bottom) / 2, (cells.left + cells.right) / 2};
      const auto height = once([&problem, at] { return values_of(problem.bed, at.cell())[0]; });
      const auto follow = [&problem, at, height] {
        Spill spill(problem, {height.get(), at.row, at.column});
        return course_of(spill);
      };
      all_.emplace_back(height, once(follow));
    }
  }

  bool gather_at(const Finding& foot, double rise) const {
    const auto holds = [&](const Pond& pond) {
      return pond.level >= foot.value + rise &&
             std::ranges::binary_search(pond.cells, foot, std::less());
    };
    return std::ranges::any_of(all_, [&](auto river) {
      return river.first.get() > foot.value - kMostSetUp &&
             std::ranges::any_of(river.second.get().ponds, holds);
    });
  }

 private:
  template <class Task>
  static std::shared_future<std::invoke_result_t<Task>> once(const Task& task) {
    return std::async(std::launch::deferred, task).share();
  }

  std::vector<std::pair<std::shared_future<float>, std::shared_future<Course>>> all_;
};

// Of a dam that no river meets. Houses stand across ditches, and surveys end across valleys.
bool looks_unmeant(const Problem& problem, double floor, const HoleKind& hole) {
  const bool meets_sea = !problem.levels.empty() && is_below_sea(problem, floor);
  // A model of a sea has no outflow, so rain gathers in every valley that its survey cuts off.
  const bool has_lake = problem.initial_depth && !problem.earlier.east;
  if (!problem.levels.empty() && problem.outflows.empty() && !has_lake) {
    const auto has_grids_of_rain = [](const Feed& feed) { return feed.grids != nullptr; };
    const bool has_rain = !problem.rains.empty() || !problem.rain_grids.empty() ||
                          std::ranges::any_of(problem.feeds, has_grids_of_rain);
    if (!meets_sea || (has_rain && !(hole.is_alone && hole.is_enclosed))) return false;
  }
  return hole.is_enclosed ? hole.is_alone || hole.is_large : hole.is_alone && meets_sea;
}

class GapSearch {
 public:
  GapSearch(const Terrain& terrain, const Problem& problem, const Field& bed, const Rivers& rivers)
      : terrain_(terrain), problem_(problem), bed_(bed), rivers_(rivers) {}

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
  std::string notice;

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
    const Finding floor{map_[foot], foot.row, foot.column};
    const auto dam = dam_at(map_, foot, problem_.cell_size, [&](const HoleKind& kind) {
      return (notice.empty() && looks_for_notice_-- > 0) ||
             looks_unmeant(problem_, floor.value, kind) || rivers_.gather_at(floor, 0);
    });
    if (!dam || is_drained(problem_, foot, *dam)) return;
    const Spot way =
        *std::ranges::find_if(kWays, [&](const Spot& one) { return map_.is_gap(foot + one); });
    const bool is_refused =
        looks_unmeant(problem_, floor.value, dam->kind) || rivers_.gather_at(floor, dam->rise);
    std::string& text = is_refused ? refusal : notice;
    if (!text.empty()) return;
    text = words(
        foot + way,
        fmt::format(
            "closes a valley that goes on at {}, so that water would stand there over {:g} m deep",
            position(dam->beyond), dam->rise),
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
  const Rivers& rivers_;
  int looks_for_notice_ = 32;  // each may take milliseconds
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
    const Rivers rivers(problem);
    const std::vector<Window> parts = tiles_of(cells & problem.grid(), 512, 1024);
    std::vector<std::pair<std::string, std::string>> found(parts.size());
    in_parallel(parts.size(), [&](std::size_t part) {
      GapSearch search(terrain, problem, bed, rivers);
      for (const Window& tile :
           tiles_of(parts[part], HeightMap::kTileRows, HeightMap::kTileColumns))
        search.search(tile);
      found[part] = {search.refusal, search.notice};
    });
    std::vector<std::string> notices;
    for (const auto& [refusal, notice] : found) {
      if (!refusal.empty()) throw InputError(refusal);
      if (notices.empty() && !notice.empty()) notices.push_back(notice);
    }
    return notices;
  };
}

}  // namespace flood
