#include "input/places.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <future>
#include <numbers>
#include <set>

#include "core/outlets.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

constexpr double kFarthestTideGauge = 200'000;  // m
constexpr double kSharpestTurn = 0.75 * std::numbers::pi;

struct Box {
  double west, south, east, north;
};

// Clamped first, because a wild coordinate would overflow.
Index to_index(double cells, Index count) {
  return static_cast<Index>(std::clamp(cells, 0.0, static_cast<double>(count)));
}

Window cell_under(double x, double y, const Section& section, const Terrain& terrain) {
  const Placement& map = terrain.placement();
  const Window grid = terrain.grid();
  const double east = map.x(static_cast<double>(grid.right));
  const double south = map.y(static_cast<double>(grid.bottom));
  if (x < map.west || x > east || y < south || y > map.north) {
    refuse(section.place(), "x = {}, y = {} is outside {}", x, y, span_of(terrain));
  }
  const Index row = to_index(map.row(y), grid.bottom - 1);
  const Index column = to_index(map.column(x), grid.right - 1);
  return {row, column, row + 1, column + 1};
}

Window centres_in(const Box& box, const Terrain& terrain) {
  const Placement& map = terrain.placement();
  const Window grid = terrain.grid();
  return {to_index(std::ceil(map.row(box.north) - 0.5), grid.bottom),
          to_index(std::ceil(map.column(box.west) - 0.5), grid.right),
          to_index(std::ceil(map.row(box.south) - 0.5), grid.bottom),
          to_index(std::ceil(map.column(box.east) - 0.5), grid.right)};
}

Box box_of(const Section& section) {
  const std::vector<double> corners = section.numbers("box");
  if (corners.size() != 4) refuse(section.place("box"), "box must be [x0, y0, x1, y1]");
  const auto [west, east] = std::minmax(corners[0], corners[2]);
  const auto [south, north] = std::minmax(corners[1], corners[3]);
  return {west, south, east, north};
}

Window cells_in_box(const Section& section, const Terrain& terrain) {
  const auto [west, south, east, north] = box_of(section);
  const Window cells = centres_in({west, south, east, north}, terrain);
  return cells.empty() ? cell_under((west + east) / 2, (south + north) / 2, section, terrain)
                       : cells;
}

// One window for each row.
std::vector<Window> circle_cells(const Section& section, const Terrain& terrain) {
  const double x = section.number("x");
  const double y = section.number("y");
  const double radius =
      section.has("radius") ? section.positive("radius") / terrain.placement().metres_per_unit : 0;
  const Window bounds = centres_in({x - radius, y - radius, x + radius, y + radius}, terrain);
  std::vector<Window> rows;
  for (Index row = bounds.top; row < bounds.bottom; ++row) {
    const double north = terrain.placement().y(static_cast<double>(row) + 0.5) - y;
    const double reach = std::sqrt(std::max(radius * radius - north * north, 0.0));
    const Window chord = centres_in({x - reach, y, x + reach, y}, terrain);
    if (chord.columns() > 0) rows.push_back({row, chord.left, row + 1, chord.right});
  }
  if (rows.empty()) rows.push_back(cell_under(x, y, section, terrain));
  return rows;
}

// The cell that water leaves by this face, if it is an outlet or on an edge with a level.
std::optional<Window> cell_open_at(const CellFace& face, const Problem& problem) {
  const Window first{face.row, face.column, face.row + 1, face.column + 1};
  const Edge forward = face.is_south ? Edge::kSouth : Edge::kEast;
  const Window second = first.shifted(rows_toward(forward), columns_toward(forward));
  for (const auto& way :
       {std::pair(first, forward), {second, face.is_south ? Edge::kNorth : Edge::kWest}}) {
    const Window cell = way.first;
    const Edge side = way.second;
    const bool is_held = std::ranges::count(problem.levels, side, &Level::edge) > 0 &&
                         !(cells_on(side, problem.grid()) & cell).empty();
    if (is_held || std::ranges::count(find_outlets(problem, cell), side, &Outlet::side) > 0)
      return cell;
  }
  return std::nullopt;
}

// No open face has a flow. What leaves there has come through the cell's other faces.
std::vector<CellFace> way_around(const CellFace& face, Index row, Index column) {
  const auto points_out = [&](const CellFace& one) {
    return one.row == row && one.column == column;
  };
  std::vector<CellFace> faces{
      {row, column, false}, {row, column, true}, {row, column - 1, false}, {row - 1, column, true}};
  for (CellFace& other : faces)
    other.is_reversed = face.is_reversed != (points_out(other) == points_out(face));
  return faces;
}

[[noreturn]] void refuse_wall(const std::string& place) {
  refuse(place, "the terrain has only NODATA here, which is a wall. Move it to ground.");
}

}  // namespace

std::string span_of(const Terrain& terrain) {
  const Placement& map = terrain.placement();
  return fmt::format(
      "the terrain, which spans x = {:.10g} to {:.10g} and y = {:.10g} to {:.10g}. Use the "
      "terrain's own map coordinates.",
      map.west, map.x(static_cast<double>(terrain.grid().right)),
      map.y(static_cast<double>(terrain.grid().bottom)), map.north);
}

GridPoint grid_point(const Section& section, std::string_view key, const Terrain& terrain) {
  const std::vector<double> point = section.numbers(key);
  if (point.size() != 2) refuse(section.place(key), "{} must be [x, y]", key);
  cell_under(point[0], point[1], section, terrain);
  return {terrain.placement().row(point[1]), terrain.placement().column(point[0])};
}

Window strip_cells(const Section& section, const Terrain& terrain) {
  const Box box = box_of(section);
  const Window middle =
      cell_under((box.west + box.east) / 2, (box.south + box.north) / 2, section, terrain);
  Window cells = centres_in(box, terrain);
  if (cells.rows() == 0) std::tie(cells.top, cells.bottom) = std::pair(middle.top, middle.bottom);
  if (cells.columns() == 0)
    std::tie(cells.left, cells.right) = std::pair(middle.left, middle.right);
  return cells;
}

Segment box_corners(const Section& section, const Terrain& terrain) {
  const Box box = box_of(section);
  const Placement& map = terrain.placement();
  return {{{map.row(box.north), map.column(box.west)}, {map.row(box.south), map.column(box.east)}}};
}

Window point_cell(const Section& section, const Terrain& terrain) {
  return cell_under(section.number("x"), section.number("y"), section, terrain);
}

GridPoint centre_of(const Section& section, const Terrain& terrain) {
  if (section.has("box")) {
    const auto [first, last] = box_corners(section, terrain);
    return {(first.row + last.row) / 2, (first.column + last.column) / 2};
  }
  const Placement& map = terrain.placement();
  return {map.row(section.number("y")), map.column(section.number("x"))};
}

Window box_cells(const Section& section, const Terrain& terrain) {
  const Window cells = cells_in_box(section, terrain);
  if (!terrain.has_ground(cells)) refuse_wall(section.place());
  return cells;
}

Inflow inflow_in(const Section& section, const Terrain& terrain) {
  for (const char* key : {"x", "y", "radius"}) section.require_at_most_one("box", key);
  Inflow inflow{section.has("box") ? std::vector{cells_in_box(section, terrain)}
                                   : circle_cells(section, terrain)};
  const auto count = [cells = inflow.cells, terrain] {
    std::size_t found = 0;
    for (const Window& window : cells) {
      for (const Window& band : bands_of(window))
        found += std::ranges::count(terrain.ground(band), true);
    }
    return found;
  };
  inflow.count_ground = [once = std::async(std::launch::deferred, count).share()] {
    return once.get();
  };
  return inflow;
}

// Each is looked at by the worker that holds its first cell, so no other needs that terrain.
Requirement sites_on_ground(std::vector<Site> sites, const Terrain& terrain) {
  const auto all = std::make_shared<const std::vector<Site>>(std::move(sites));
  const auto first_on_wall = [all, terrain](const Window& own) {
    const auto is_on_wall = [&](const Site& site) {
      return own.contains(site.cells[0].top, site.cells[0].left) &&
             std::ranges::none_of(site.cells,
                                  [&](const Window& cells) { return terrain.has_ground(cells); });
    };
    const auto found = std::ranges::find_if(*all, is_on_wall);
    return found == all->end() ? Finding() : Finding{static_cast<double>(found - all->begin())};
  };
  const auto check = [all](std::span<const Finding> first) {
    if (first[0].exists()) refuse_wall(all->at(static_cast<std::size_t>(first[0].value)).place);
  };
  return {{first_on_wall}, check};
}

Line line_along(const Section& section, const Terrain& terrain, const Problem& problem) {
  std::vector<GridPoint> corners;
  for (const auto& [x, y] : section.points("points")) {
    cell_under(x, y, section, terrain);
    corners.push_back(
        {std::round(terrain.placement().row(y)), std::round(terrain.placement().column(x))});
  }
  Line line;
  for (std::size_t next = 1; next < corners.size(); ++next) {
    walk_stair(corners[next - 1], corners[next],
               [&](const CellFace& face, double) { line.faces.push_back(face); });
  }
  const std::vector<CellFace> drawn = line.faces;
  const auto is_on_edge = [&](const CellFace& face) {
    return (face.both_cells() & terrain.grid()) != face.both_cells();
  };
  std::erase_if(line.faces, is_on_edge);
  if (line.faces.empty()) {
    refuse(section.place("points"),
           "this line runs between no two cells. Give it two or more points that are a cell apart, "
           "and not along the terrain's edge.");
  }
  if (std::ranges::all_of(line.faces, [&](const CellFace& face) {
        return terrain.ground(face.both_cells()) != std::vector{true, true};
      })) {
    refuse_wall(section.place());
  }
  std::set<std::pair<Index, Index>> passed;
  for (const CellFace& face : drawn) {
    const std::optional<Window> cell = cell_open_at(face, problem);
    if (cell && passed.emplace(cell->top, cell->left).second)
      std::ranges::copy(way_around(face, cell->top, cell->left), std::back_inserter(line.faces));
  }
  std::erase_if(line.faces, is_on_edge);
  for (const CellFace& face : line.faces) line.bounds = line.bounds | face.both_cells();
  return line;
}

Edge open_edge(const Section& section, const Terrain& terrain) {
  const auto edge = static_cast<Edge>(section.choice("edge", {"north", "south", "west", "east"}));
  if (!terrain.has_ground(cells_on(edge, terrain.grid()))) {
    refuse(section.place("edge"),
           "the {} edge of the terrain is all NODATA, which is a wall. Crop the terrain, or in "
           "place of the edge give a mask, or for an outflow a box.",
           section.text("edge"));
  }
  return edge;
}

LevelPoint level_point(const Section& section, const Terrain& terrain) {
  const Placement& map = terrain.placement();
  const double x = section.number("x");
  const double y = section.number("y");
  const double reach = kFarthestTideGauge / map.metres_per_unit;
  if (centres_in({x - reach, y - reach, x + reach, y + reach}, terrain).empty()) {
    refuse(section.place(),
           "x = {}, y = {} is over {} km from the terrain. Use the terrain's own map coordinates.",
           x, y, kFarthestTideGauge / 1000);
  }
  return {.row = map.row(y), .column = map.column(x)};
}

void line_up(Level& level, const Section& section) {
  std::vector<LevelPoint>& points = level.points;
  if (level.edge) {
    const bool runs_south = level.edge == Edge::kWest || level.edge == Edge::kEast;
    for (LevelPoint& point : points) (runs_south ? point.column : point.row) = 0;
    std::ranges::stable_sort(points, {}, runs_south ? &LevelPoint::row : &LevelPoint::column);
  }
  const auto way_to = [&](std::size_t point) {
    return std::complex(points[point].row - points[point - 1].row,
                        points[point].column - points[point - 1].column);
  };
  for (std::size_t point = 1; point < points.size(); ++point) {
    if (std::abs(way_to(point)) < 0.01) {
      refuse(section.place(), "two of its points are at one place along the {}",
             level.edge ? "edge" : "coast");
    }
    if (point > 1 && std::abs(std::arg(way_to(point) / way_to(point - 1))) > kSharpestTurn) {
      refuse(section.place(),
             "the line through its points turns back at point {}. List them in their order along "
             "the coast. If they are, give that headland or bay a point on either side.",
             point);
    }
  }
}

}  // namespace flood
