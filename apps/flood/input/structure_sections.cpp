#include "input/structure_sections.hpp"

#include <cmath>
#include <map>
#include <utility>

#include "core/breaches.hpp"
#include "core/stairs.hpp"
#include "input/crest_chains.hpp"
#include "input/named_files.hpp"
#include "input/places.hpp"
#include "input/refuse.hpp"
#include "input/route.hpp"
#include "input/terrain_dikes.hpp"

namespace flood {
namespace {

constexpr double kFarthestPoint = 1e8;  // cells from the terrain
constexpr double kLongestWalk = 2e4;    // cells
constexpr std::size_t kMostWatchedCells = 100'000;

float level_at(const Section& section, std::string_view key, const Terrain& terrain) {
  check_level(section.number(key), section.place(key));
  return static_cast<float>(section.number(key) - terrain.datum());
}

float positive_up_to(const Section& section, std::string_view key, double most,
                     std::string_view meaning) {
  if (section.positive(key) > most) refuse(section.place(key), "{} is {}", key, meaning);
  return static_cast<float>(section.number(key));
}

bool is_within(const CellFace& face, const Window& grid) {
  return (face.both_cells() & grid) == face.both_cells();
}

// The shares of the way between which a line comes near the grid. They are equal if it does not.
std::pair<double, double> part_near(const Segment& line, const Window& grid) {
  constexpr double kMargin = 4;
  double first = 0;
  double last = 1;
  const auto clip = [&](double from, double to, Index count) {
    const double one = (-kMargin - from) / (to - from);
    const double other = (static_cast<double>(count) + kMargin - from) / (to - from);
    first = std::clamp(std::fmin(one, other), first, last);
    last = std::clamp(std::fmax(one, other), first, last);
  };
  clip(line[0].row, line[1].row, grid.rows());
  clip(line[0].column, line[1].column, grid.columns());
  return {first, last};
}

// A stair's faces share the segment's whole length: each has the part between its two corners, and
// the outermost have what lies beyond those. A segment that has no face gives one crest with none.
std::vector<Crest> crests_along(const Segment& line, double first_height, double last_height,
                                double datum, const Window& grid) {
  const double down = line[1].row - line[0].row;
  const double across = line[1].column - line[0].column;
  std::vector<Crest> crests;
  std::vector<double> cuts{0};
  const auto add = [&](const CellFace& face, double share) {
    // One stands for all in a row that are off the grid.
    if (!crests.empty() && !is_within(face, grid) && !is_within(crests.back().face, grid)) {
      crests.pop_back();
      cuts.pop_back();
    }
    crests.push_back(
        {face, static_cast<float>(first_height + share * (last_height - first_height) - datum)});
    const auto corner = [&](Index row, Index column) {
      return share_nearest(line, {static_cast<double>(row), static_cast<double>(column)});
    };
    cuts.push_back(std::max(corner(face.next_row(), face.next_column()),
                            corner(face.row + 1, face.column + 1)));
  };
  // Rounding may give a part other stairs than the whole, so only very long lines are cut.
  const bool is_long = std::abs(down) + std::abs(across) > kLongestWalk;
  const auto part = is_long ? part_near(line, grid) : std::pair(0.0, 1.0);
  walk_stair(point_on(line, part.first), point_on(line, part.second),
             [&](const CellFace& face, double share) {
               add(face, part.first + share * (part.second - part.first));
             });
  if (crests.empty() && (down != 0 || across != 0)) {
    add({}, 0.5);
    crests[0].is_beside_last = true;
  }
  cuts.back() = 1;
  for (std::size_t at = 0; at < crests.size(); ++at) {
    crests[at].length =
        static_cast<float>((cuts[at + 1] - cuts[at]) * std::sqrt(down * down + across * across));
    crests[at].drawn = {point_on(line, cuts[at]), point_on(line, cuts[at + 1])};
  }
  return crests;
}

// A line that wavers about the cells' centres takes one face again and again as it goes on, which
// makes one piece. After an even number of times both cells are on the same side of the line, so
// the length goes to the face before or after, which does part the sides.
std::vector<Crest> without_wavering(const std::vector<Crest>& crests) {
  std::vector<std::vector<Crest>> runs;
  const auto place = [](const CellFace& at) { return std::tuple(at.row, at.column, at.is_south); };
  for (const Crest& crest : crests) {
    if (runs.empty() || place(runs.back()[0].face) != place(crest.face)) runs.emplace_back();
    runs.back().push_back(crest);
  }
  std::vector<std::vector<Crest>> gained(runs.size());
  for (std::size_t at = 0; at < runs.size(); ++at) {
    std::vector<Crest>& run = runs[at];
    const auto times = std::ranges::count(run, false, &Crest::is_beside_last);
    const auto turns_back = [&](const Crest& one) { return dot(one.drawn, run[0].drawn) < 0; };
    if (times < 2 || std::ranges::any_of(run, turns_back)) continue;
    const bool stays = times % 2 == 1 || runs.size() == 1;
    const std::size_t neighbour = at > 0 ? at - 1 : 1;
    std::vector<Crest>& host = gained[stays ? at : neighbour];
    host.insert(host.end(), run.begin() + 1, run.end());
    run.resize(1);
  }
  std::vector<Crest> all;
  for (std::size_t at = 0; at < runs.size(); ++at) {
    all.insert(all.end(), runs[at].begin(), runs[at].end());
    for (const Crest& one : gained[at])
      all.push_back({runs[at][0].face, one.height, one.length, one.drawn, true});
  }
  return all;
}

// It also adds the line's segments to the levee.
std::vector<Crest> crests_of(const CrestLine& line, const Terrain& terrain, Levee& levee) {
  const auto point = [&, &map = terrain.placement()](std::size_t at) {
    return GridPoint{map.row(line.points.y[at]), map.column(line.points.x[at])};
  };
  std::vector<Crest> crests;
  for (std::size_t end = 1; end < line.crests.size(); ++end) {
    levee.drawn.push_back({point(end - 1), point(end)});
    std::ranges::copy(crests_along(levee.drawn.back(), line.crests[end - 1], line.crests[end],
                                   terrain.datum(), terrain.grid()),
                      std::back_inserter(crests));
  }
  return crests;
}

// Those of a chain that has no face are added to `loose`.
void add_crests(const std::vector<Crest>& chain, const Window& grid, Levee& levee,
                std::vector<Crest>& loose) {
  std::vector<Crest> waiting;  // for the chain's first face
  std::vector<Crest> placed;
  std::optional<CellFace> face;
  for (const Crest& crest : chain) {
    if (!crest.is_beside_last) face = crest.face;
    waiting.insert(waiting.begin(), crest);
    if (!face) continue;
    for (Crest one : std::exchange(waiting, {})) {
      one.face = *face;
      if (is_within(*face, grid)) placed.push_back(one);
    }
  }
  std::ranges::copy(without_wavering(placed), std::back_inserter(levee.crests));
  loose.insert(loose.end(), waiting.begin(), waiting.end());
}

// A line with no face lies round one corner, and shares the nearest of the faces that end there.
std::vector<Crest> with_loose(const std::vector<Crest>& crests, const std::vector<Crest>& loose) {
  if (loose.empty()) return crests;
  std::map<std::pair<Index, Index>, std::vector<std::size_t>> at_corner;
  for (std::size_t at = 0; at < crests.size(); ++at) {
    const CellFace& face = crests[at].face;
    at_corner[{face.next_row(), face.next_column()}].push_back(at);
    at_corner[{face.row + 1, face.column + 1}].push_back(at);
  }
  std::vector<std::vector<Crest>> beside(crests.size());
  for (Crest crest : loose) {
    const GridPoint middle = point_on(crest.drawn, 0.5);
    const auto found = at_corner.find({static_cast<Index>(std::floor(middle.row + 0.5)),
                                       static_cast<Index>(std::floor(middle.column + 0.5))});
    if (found == at_corner.end()) continue;
    const std::size_t host = std::ranges::min(found->second, {}, [&](std::size_t at) {
      const Segment way{middle,
                        point_on(crests[at].drawn, share_nearest(crests[at].drawn, middle))};
      return dot(way, way);
    });
    crest.face = crests[host].face;
    beside[host].push_back(crest);
  }
  std::vector<Crest> all;
  for (std::size_t at = 0; at < crests.size(); ++at) {
    all.push_back(crests[at]);
    all.insert(all.end(), beside[at].begin(), beside[at].end());
  }
  return all;
}

// A box that lies beside the crests on its cells' faces is moved onto the nearest.
Segment box_on_crests(Breach breach, const Segment& box, const Problem& problem) {
  breach.box = box;
  const GridPoint middle = point_on(box, 0.5);
  std::optional<GridPoint> shift;
  const auto size = [](const GridPoint& way) {
    return way.row * way.row + way.column * way.column;
  };
  for (const Levee& levee : problem.levees) {
    for (const Crest& crest : levee.crests) {
      if (const auto [from, to] = gap_in(crest, breach); from < to) return box;
      if (!breach.takes(crest.face)) continue;
      const GridPoint nearest = point_on(crest.drawn, share_nearest(crest.drawn, middle));
      const GridPoint way{nearest.row - middle.row, nearest.column - middle.column};
      if (!shift || size(way) < size(*shift)) shift = way;
    }
  }
  const auto [down, across] = shift.value_or(GridPoint());
  return {
      {{box[0].row + down, box[0].column + across}, {box[1].row + down, box[1].column + across}}};
}

double seconds_into_run(const Section& section, std::string_view key, const Section& top,
                        std::optional<Instant> start) {
  if (section.has_number(key) || !looks_like_date(section.date(key))) return section.number(key);
  const Instant moment = date_at(section, key, top);
  if (!start) refuse_dates_without_start(section.place(key));
  return std::chrono::duration<double>(moment - *start).count();
}

Requirement somewhere(std::function<bool(const Window& cells)> holds, std::string place,
                      std::string complaint) {
  const auto search = [holds = std::move(holds)](const Window& cells) {
    return holds(cells) ? Finding{Finding::kEnough} : Finding();
  };
  return {{search}, [place = std::move(place), complaint = std::move(complaint)](auto found) {
            if (!found[0].exists()) refuse(place, "{}", complaint);
          }};
}

float highest_ground(const Field& bed, const Window& cells) {
  std::vector<float> heights(cells.size());
  if (!cells.empty()) bed(cells, heights);
  std::erase(heights, kWall);
  return heights.empty() ? -kWall : std::ranges::max(heights);
}

}  // namespace

Levee read_levee(const Section& section, const Terrain& terrain, FeedReader& feeds,
                 Fingerprint& fingerprint, std::vector<Requirement>& requirements) {
  Levee levee;
  if (is_gate(section)) levee.gate = feeds.series(section, kCrest);
  if (section.has("coefficient")) {
    levee.coefficient =
        positive_up_to(section, "coefficient", 2.5,
                       "C of Q = C L H^1.5 in metres, such as 1.7. Divide one for feet by 1.811");
  }
  const Placement& map = terrain.placement();
  const std::string place = section.place(section.has("file") ? "file" : "points");
  std::vector<std::vector<Crest>> crests;
  const std::vector<CrestLine> lines =
      without_copies(crest_lines(section, terrain, fingerprint, requirements));
  for (const CrestLine& line : lines) {
    for (std::size_t point = 0; point < line.crests.size(); ++point) {
      const double x = line.points.x[point];
      const double y = line.points.y[point];
      if (!(std::abs(map.column(x)) + std::abs(map.row(y)) < kFarthestPoint))
        refuse(place, "x = {}, y = {} is far from {}", x, y, span_of(terrain));
    }
    crests.push_back(crests_of(line, terrain, levee));
  }
  std::vector<Crest> loose;
  for (const std::vector<Crest>& chain : chains_of(lines, crests))
    add_crests(chain, terrain.grid(), levee, loose);
  levee.crests = with_loose(levee.crests, loose);
  if (levee.crests.empty()) {
    refuse(place, "this runs between no two cells of {} Its lines must be at least a cell long.",
           span_of(terrain));
  }
  return levee;
}

Pipe read_culvert(const Section& section, const Terrain& terrain, const Problem& problem) {
  const Route route(section, terrain, problem);
  for (const char* key : {"width", "height"}) section.require_at_most_one("diameter", key);
  Culvert culvert{.is_round = !section.has("width") && !section.has("height"),
                  .has_flap = section.flag("flap", false)};
  const auto size = [&](const char* key) {
    return positive_up_to(section, culvert.is_round ? "diameter" : key, 25,
                          "in metres, such as 0.6, and at most 25");
  };
  culvert.width = size("width");
  culvert.height = size("height");
  culvert.length =
      static_cast<float>(section.has("length") ? section.positive("length") : route.length());
  if (section.has("invert")) culvert.invert = level_at(section, "invert", terrain);
  if (section.has("loss")) culvert.loss = static_cast<float>(section.positive("loss"));
  if (section.has("manning")) {
    culvert.manning =
        positive_up_to(section, "manning", 1, "Manning's n, such as 0.013, not its inverse");
  }
  return route.pipe(culvert.width, culvert);
}

Pipe read_pump(const Section& section, const Terrain& terrain, const Problem& problem,
               FeedReader& feeds) {
  const Route route(section, terrain, problem);
  Pump pump{feeds.series(section, kDischarge, Adjustment::of(section))};
  if (section.has("start_level") || section.has("stop_level")) {
    pump.levels = {level_at(section, "start_level", terrain),
                   level_at(section, "stop_level", terrain)};
    if (pump.levels->stop_level >= pump.levels->start_level) {
      refuse(
          section.place("stop_level"),
          "stop_level must be below start_level. Both are of the water that the pump draws from.");
    }
  }
  const float width = section.has("width")
                          ? positive_up_to(section, "width", 200, "in metres, and at most 200")
                          : 0;
  return route.pipe(width, std::move(pump));
}

Breach read_breach(const Section& section, const Section& top, const Terrain& terrain,
                   const Problem& problem, std::optional<Instant> start) {
  section.require_at_most_one("start", "level");
  Breach breach{.cells = strip_cells(section, terrain),
                .duration = section.number("duration"),
                .bottom = level_at(section, "bottom", terrain)};
  breach.box = box_on_crests(breach, box_corners(section, terrain), problem);
  breach.flanks = flanks_in_terrain(breach, problem);
  if (breach.duration < 0)
    refuse(section.place("duration"), "duration is the seconds that it takes to open, or 0");
  if (section.has("level")) {
    breach.level = level_at(section, "level", terrain);
    if (breach.cells.size() > kMostWatchedCells) {
      refuse(section.place("box"),
             "this box has {} cells, and one that waits for a level may have {}. Draw it closer "
             "round the gap.",
             breach.cells.size(), kMostWatchedCells);
    }
  } else if (section.has("start")) {
    breach.start = seconds_into_run(section, "start", top, start);
  } else {
    refuse(section.place(), "a breach needs a start, or a level of the water that sets it off");
  }
  return breach;
}

Requirement stands_above_ground(const Levee& levee, const Terrain& terrain, std::string place) {
  const auto holds = [crests = std::make_shared<const std::vector<Crest>>(levee.crests),
                      bed = terrain.bed()](const Window& cells) {
    return std::ranges::any_of(*crests, [&](const Crest& crest) {
      if (!cells.contains(crest.face.row, crest.face.column)) return false;
      std::array<float, 2> sides{};
      bed(crest.face.both_cells(), sides);
      return crest.height > std::ranges::max(sides);
    });
  };
  return somewhere(holds, std::move(place),
                   "its crest is nowhere above the ground, so it would hold no water back. Give "
                   "the crest's level on the terrain's datum, and not its height over the ground.");
}

Requirement lowers_something(const Breach& breach, const Problem& problem, std::string place) {
  const bool lowers_crest = std::ranges::any_of(problem.levees, [&](const Levee& levee) {
    return std::ranges::any_of(levee.crests, [&](const Crest& crest) {
      const auto [from, to] = gap_in(crest, breach);
      return from < to && crest.height > breach.bottom;
    });
  });
  const auto holds = [=, bed = problem.bed](const Window& cells) {
    return lowers_crest || highest_ground(bed, breach.cells & cells) > breach.bottom;
  };
  return somewhere(holds, std::move(place),
                   "no ground or crest in its box stands above its bottom. Put the box on the "
                   "levee, and give the bottom's level on the terrain's datum.");
}

}  // namespace flood
