#include "input/closed_channels.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "core/stairs.hpp"
#include "input/crest_faces.hpp"
#include "input/levee_drawing.hpp"
#include "input/levee_sides.hpp"
#include "input/refuse.hpp"
#include "input/watercourse.hpp"

namespace flood {
namespace {

constexpr Index kWayRound = 3;       // cells from a channel, within which another way will do
constexpr double kInChannel = 1.25;  // cells from a midpoint
constexpr float kLeastDam = 0.3F;    // m, by which the cells' way may be higher

// Reads a field in small tiles, as they are asked for.
class Tiles {
 public:
  Tiles(const Field& field, const Window& grid) : field_(field), grid_(grid) {}

  float at(const Window& cell) {
    constexpr Index kSide = 64;
    const Window tile =
        Window{0, 0, kSide, kSide}.shifted(cell.top / kSide * kSide, cell.left / kSide * kSide) &
        grid_;
    std::vector<float>& values = tiles_[{tile.top, tile.left}];
    if (values.empty()) values = values_of(field_, tile);
    return *Plane<float>{values.data(), tile}.at(cell.top, cell.left);
  }

 private:
  const Field& field_;
  Window grid_;
  std::map<std::pair<Index, Index>, std::vector<float>> tiles_;
};

// Nodes that join up into bodies of water. A body matters if one of its nodes does.
class Bodies {
 public:
  explicit Bodies(std::vector<char> matters)
      : parents_(matters.size()), matters_(std::move(matters)) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  // Whether there is now one less that matters.
  bool join(std::size_t one, std::size_t other) {
    const std::size_t first = root_of(one);
    const std::size_t second = root_of(other);
    if (first == second) return false;
    const bool both = matters_[first] && matters_[second];
    matters_[second] |= matters_[first];
    parents_[first] = second;
    return both;
  }

  bool matters(std::size_t node) { return matters_[root_of(node)]; }

 private:
  std::size_t root_of(std::size_t node) {
    while (parents_[node] != node) node = parents_[node] = parents_[parents_[node]];
    return node;
  }

  std::vector<std::size_t> parents_;
  std::vector<char> matters_;
};

using FacePlace = std::tuple<Index, Index, bool>;
FacePlace place_of(const CellFace& face) { return {face.row, face.column, face.is_south}; }

// The ways that water has along the narrow channels. Its nodes are their midpoints, the cells near
// those, and the scenario's sites and boundaries. A channel that leads to none of these and to no
// open ground, as between the two edges of a dike's crown, does not matter.
class Ways {
 public:
  Ways(std::span<const Levee> drawn, std::span<const Window> taken, const Problem& problem,
       std::span<const Site> sites)
      : problem_(problem),
        drawing_(drawn, problem),
        bed_(problem.bed, problem.grid()),
        midpoints_(drawing_.midpoints()),
        matters_(midpoints_.size()) {
    if (midpoints_.empty()) return;
    for (const Window& cell : taken) taken_.insert({cell.top, cell.left});
    for (std::size_t node = 0; node < midpoints_.size(); ++node) add_midpoint(node);
    add_faces();
    add_sites(sites);
    for (const Level& level : problem.levels)
      add_boundary(level.edge ? cells_on(*level.edge, problem.grid()) : problem.grid(), level.mask);
    for (const Outflow& outflow : problem.outflows)
      add_boundary(outflow.cells(problem.grid()), outflow.mask);
  }

  // The water rises in both, until the drawing has joined more than the cells have.
  std::optional<Midpoint> closed_place() {
    if (misses_inflow_) return misses_inflow_;
    std::ranges::stable_sort(links_, {}, [](const Link& link) {
      return std::pair(link.sill + (link.is_drawn ? kLeastDam : 0), link.is_drawn);
    });
    Bodies in_cells(matters_);
    Bodies in_drawing(matters_);
    int ahead = 0;
    for (const Link& link : links_) {
      if (link.sill >= kWall) break;
      ahead += in_drawing.join(link.one, link.other);
      if (!link.is_drawn) ahead -= in_cells.join(link.one, link.other);
      if (ahead > 0) {
        return std::ranges::min(
            midpoints_, {}, [&](const Midpoint& one) { return distance(one.point, link.place); });
      }
    }
    return std::nullopt;
  }

 private:
  struct Link {
    std::size_t one = 0;
    std::size_t other = 0;
    float sill = 0;  // the level from which water passes
    GridPoint place;
    bool is_drawn = false;    // only the drawing has it
    bool is_in_view = false;  // and no levee lies in it
  };

  std::size_t add_node() {
    matters_.push_back(true);
    return matters_.size() - 1;
  }

  float ground(const Window& cell) {
    float height = bed_.at(cell);
    for (const Breach& breach : problem_.breaches) {
      if (height < kWall && !(breach.cells & cell).empty())
        height = std::min(height, breach.bottom);
    }
    return height;
  }

  // Returns whether no levee is in the way.
  bool add_drawn(std::size_t midpoint, std::size_t other, const GridPoint& end) {
    const Segment way{midpoints_[midpoint].point, end};
    const float wall = drawing_.sill_along(way);
    float sill = wall;
    for (const Window& cell : cells_along(way)) sill = std::max(sill, ground(cell));
    links_.push_back({midpoint, other, sill, way[0], true, wall == -kWall});
    return wall == -kWall;
  }

  void add_midpoint(std::size_t node) {
    const GridPoint& point = midpoints_[node].point;
    for (const std::size_t other : by_place_.near(point, kInChannel)) {
      if (distance(point, midpoints_[other].point) < kInChannel)
        add_drawn(node, other, midpoints_[other].point);
    }
    by_place_.add(point, node);
    for_each_cell(cell_under(point).grown(kWayRound) & problem_.grid(), [&](Index row, Index at) {
      const auto [cell, is_new] = cells_.try_emplace({row, at});
      if (is_new) cell->second = add_node();
      const GridPoint centre = centre_of({row, at});
      if (distance(point, centre) < kInChannel &&
          (taken_.contains({row, at}) || add_drawn(node, cell->second, centre)))
        matters_[cell->second] = false;
    });
  }

  void add_faces() {
    std::map<FacePlace, std::vector<Wall>> walls;
    for (std::size_t levee = 0; levee < problem_.levees.size(); ++levee) {
      for (const Crest& crest : problem_.levees[levee].crests) {
        Wall wall(crest, levee, problem_);
        wall.line = crest.segment;
        std::vector<Wall>& on_face = walls[place_of(crest.face)];
        if (!crest.is_beside_last || on_face.empty()) on_face.push_back(wall);
        on_face.back().height = std::min(on_face.back().height, wall.height);
      }
    }
    for (const Crest& opening : problem_.openings) {
      if (opening.length > 0) walls.erase(place_of(opening.face));
    }
    for (const auto& [at, node] : cells_) {
      const Window cell = cell_at(at);
      for (const Window& next : {cell.shifted(0, 1), cell.shifted(1, 0)}) {
        const auto other = cells_.find({next.top, next.left});
        if (other == cells_.end()) continue;
        const float wall = sill_of(walls[place_of(face_between(cell, next))]);
        links_.push_back(
            {node, other->second, std::max({wall, ground(cell), ground(next)}), centre_of(cell)});
      }
    }
  }

  // All cells matter in a channel that has a site.
  void add_sites(std::span<const Site> sites) {
    std::vector<char> is_site_in_channel(matters_.size() + sites.size());
    for (const Site& site : sites) {
      const std::size_t node = add_node();
      for (const Window& window : site.cells) {
        const auto end = cells_.lower_bound({window.bottom, 0});
        for (auto at = cells_.lower_bound({window.top, 0}); at != end; ++at) {
          const Window cell = cell_at(at->first);
          if ((cell & window).empty()) continue;
          links_.push_back({node, at->second, ground(cell), centre_of(cell)});
          is_site_in_channel[at->second] = !matters_[at->second];
        }
      }
      if (!site.point) continue;
      for (const std::size_t midpoint : by_place_.near(*site.point, kInChannel)) {
        if (distance(*site.point, midpoints_[midpoint].point) < kInChannel &&
            add_drawn(midpoint, node, *site.point)) {
          is_site_in_channel[node] = true;
          if (std::ranges::count(problem_.inflows, site.cells, &Inflow::cells) > 0 &&
              is_behind_levee(site.cells[0], *site.point, problem_))
            misses_inflow_ = midpoints_[midpoint];
        }
      }
    }
    Bodies channels(std::move(is_site_in_channel));
    for (const Link& link : links_) {
      if (link.is_in_view) channels.join(link.one, link.other);
    }
    for (const auto& [at, node] : cells_) matters_[node] |= channels.matters(node);
  }

  // A channel that runs off the grid reaches the boundary there, with or without a cell.
  void add_boundary(const Window& window, const Field& mask) {
    const std::size_t node = add_node();
    Tiles masked(mask, problem_.grid());
    const auto holds = [&](const Window& cell) {
      return !(cell & window).empty() && (!mask || masked.at(cell) != 0);
    };
    for (const auto& [at, other] : cells_) {
      if (const Window cell = cell_at(at); holds(cell))
        links_.push_back({node, other, ground(cell), centre_of(cell)});
    }
    for (std::size_t at = 0; at < midpoints_.size() && !mask; ++at) {
      const Window cell = cell_under(midpoints_[at].point);
      if (holds(cell) && (cell.grown(1) & problem_.grid()) != cell.grown(1))
        links_.push_back({at, node, ground(cell), centre_of(cell), true});
    }
  }

  static Window cell_at(const std::pair<Index, Index>& at) {
    return Window{0, 0, 1, 1}.shifted(at.first, at.second);
  }

  const Problem& problem_;
  LeveeDrawing drawing_;
  Tiles bed_;
  std::vector<Midpoint> midpoints_;  // the first nodes
  Neighbourhood<std::size_t> by_place_;
  std::map<std::pair<Index, Index>, std::size_t> cells_;
  std::set<std::pair<Index, Index>> taken_;  // whose centres do not tell their side
  std::vector<char> matters_;                // by node
  std::vector<Link> links_;
  std::optional<Midpoint> misses_inflow_;  // where a channel has no cell for one
};

}  // namespace

// One worker looks at all channels.
Requirement channels_stay_open(std::vector<Levee> drawn, std::vector<Window> taken,
                               const Problem& problem, std::vector<Site> sites,
                               const Terrain& terrain, std::vector<std::string> places) {
  const auto find = [all = std::make_shared<const std::tuple<std::vector<Levee>, Problem>>(
                         std::move(drawn), problem),
                     taken = std::move(taken), sites = std::move(sites)] {
    return Ways(std::get<0>(*all), taken, std::get<1>(*all), sites).closed_place();
  };
  const auto search = [find](const Window& cells) {
    const std::optional<Midpoint> closed = cells.contains(0, 0) ? find() : std::nullopt;
    return closed ? Finding{Finding::kEnough} : Finding();
  };
  const auto check = [find, places = std::move(places), map = terrain.placement(),
                      cell_size = problem.cell_size](std::span<const Finding> found) {
    if (!found[0].exists()) return;
    const Midpoint closed = find().value();
    refuse(places[closed.levee],
           "cells of {:.3g} m close the channel beside this levee, which is {:.3g} m wide at x = "
           "{:.10g}, y = {:.10g}. Use cells of at most 0.7 of its width, draw its levees {:.3g} m "
           "apart, or carry its water in a culvert. If it carries none, join its levees at its "
           "ends.",
           cell_size, closed.width * cell_size, map.x(closed.point.column), map.y(closed.point.row),
           kWidestChannel * cell_size);
  };
  return {{search}, check};
}

}  // namespace flood
