#include "input/narrow_channels.hpp"

#include <algorithm>
#include <cmath>

#include "core/stairs.hpp"
#include "input/crest_faces.hpp"
#include "input/levee_drawing.hpp"
#include "input/levee_sides.hpp"
#include "input/terrain_dikes.hpp"

namespace flood {
namespace {

constexpr double kLongestChannel = 500;  // cells on each side
constexpr double kOffTheLine = 1e-3;     // cells

GridPoint moved(const GridPoint& point, const GridPoint& way, double times) {
  return {point.row + times * way.row, point.column + times * way.column};
}

GridPoint direction_of(const Segment& line) {
  return moved({}, moved(line[1], line[0], -1), 1 / length_of(line));
}

// Midway between the walls, towards the line's left.
GridPoint direction_through(const Mouth& mouth) {
  GridPoint sum;
  for (const std::optional<Segment>& wall : mouth.walls) {
    if (!wall) continue;
    const bool runs_left = side_of((*wall)[1], mouth.line) > side_of((*wall)[0], mouth.line);
    sum = moved(sum, direction_of(*wall), runs_left ? 1 : -1);
  }
  return direction_of({GridPoint(), sum});
}

// Whether a flow to the east or south through the face goes to the line's left.
bool leads_left(const CellFace& face, const Segment& line) {
  const Segment way = way_through(face);
  return side_of(way[1], line) > side_of(way[0], line);
}

// A line of a file may count the other way, to match those that it joins.
bool counts_leftward(const Crest& crest) {
  return leads_left(crest.face, crest.segment) != crest.face.is_reversed;
}

// Whether it is of the dike in which a mouth lies at that point.
bool is_dike(const Segment& drawn, const Segment& mouth, const GridPoint& point) {
  return lie_along(drawn, mouth) && std::abs(side_of(point, drawn)) < length_of(drawn) / 2;
}

bool lies_on(const Crest& crest, const CellFace& face) {
  return crest.face.both_cells() == face.both_cells();
}

}  // namespace

bool is_narrow(const Mouth& mouth) {
  if (!mouth.walls[0] || !mouth.walls[1]) return false;
  const GridPoint way = direction_through(mouth);
  const double width = (mouth.to - mouth.from) * side_of(moved(mouth.line[0], way, 1), mouth.line);
  return width < std::abs(way.row) + std::abs(way.column) - kOffTheLine;
}

bool is_only_way(const Mouth& mouth, const Problem& problem) {
  if (std::isfinite(mouth.from) && std::isfinite(mouth.to)) return true;
  const double beyond = 1 / length_of(mouth.line);
  const bool is_last_free = std::isfinite(mouth.from);
  const Segment way{point_on(mouth.line, is_last_free ? 1 : 0),
                    point_on(mouth.line, is_last_free ? 1 + beyond : -beyond)};
  return share_before_bank(way, -kWall, problem) < 1;
}

// Those of `cells`, which lead away from the mouth at `way[0]`, that its channel takes. It ends
// where the walls do, or before another levee. None if it cannot leave the mouth.
std::vector<NarrowChannels::Step> NarrowChannels::steps_along(const Mouth& mouth,
                                                              const Segment& way,
                                                              std::span<const Window> cells) const {
  const GridPoint ahead = direction_of(way);
  const auto is_wall = [&](const Segment& drawn) { return !is_dike(drawn, mouth.line, way[0]); };
  const auto has_wall = [&](const GridPoint& point, double side) {
    const GridPoint end = moved(point, {ahead.column, -ahead.row}, side * kWidestChannel);
    return levee_across({point, end}, problem_, is_wall).has_value();
  };
  std::vector<Step> steps;
  GridPoint last = moved(way[0], ahead, kOffTheLine);
  for (const Window& cell : cells) {
    const GridPoint centre = centre_of(cell);
    const GridPoint point =
        point_on(way, std::max(share_along(way, centre), kOffTheLine / kLongestChannel));
    if ((cell & problem_.grid()).empty() || levee_across({last, point}, problem_, is_wall)) break;
    const auto wall = levee_across({point, centre}, problem_, is_wall);
    if (wall &&
        (problem_.levees[*wall].gate || !is_narrow(mouth) || std::ranges::count(kept_, cell) > 0))
      return {};
    steps.push_back({cell, wall});
    if (!wall && !(has_wall(point, 1) && has_wall(point, -1))) break;
    last = point;
  }
  while (!steps.empty() && steps.back().wall) steps.pop_back();
  return steps;
}

std::optional<NarrowChannels::Channel> NarrowChannels::channel_at(const Mouth& mouth,
                                                                  double share) const {
  const GridPoint origin = point_on(mouth.line, share);
  const GridPoint left = moved(origin, direction_through(mouth), kLongestChannel);
  const GridPoint right = moved(origin, direction_through(mouth), -kLongestChannel);
  const std::vector<Window> cells = cells_along({right, left});
  const auto is_right = [&](const Window& cell) {
    return side_of(centre_of(cell), mouth.line) <= 0;
  };
  if (!std::ranges::is_partitioned(cells, is_right)) return std::nullopt;
  const auto first_left = std::ranges::partition_point(cells, is_right);
  const std::vector<Window> backwards(std::make_reverse_iterator(first_left), cells.rend());
  const std::vector<Step> before = steps_along(mouth, {origin, right}, backwards);
  const std::vector<Step> behind = steps_along(mouth, {origin, left}, {first_left, cells.end()});
  if (before.empty() || behind.empty()) return std::nullopt;

  Channel channel{mouth.levee, *mouth.crest, {before.rbegin(), before.rend()}};
  channel.steps.insert(channel.steps.end(), behind.begin(), behind.end());
  Crest& sill = channel.sill;
  // A gate that is too short for a face has borrowed one, maybe of a wall.
  const bool is_leftward = problem_.levees[mouth.levee].drawn.size() == 1 || counts_leftward(sill);
  sill.face = face_between(before[0].cell, behind[0].cell);
  sill.face.is_reversed = leads_left(sill.face, sill.segment) != is_leftward;
  sill.length = static_cast<float>(mouth.length);
  sill.drawn = {point_on(mouth.line, std::max(mouth.from, 0.0)),
                point_on(mouth.line, std::min(mouth.to, 1.0))};
  sill.is_beside_last = false;
  // Beyond its free end, it can only take a face of the dike in which it stands.
  const auto has_face = [&](const Levee& levee) {
    return std::ranges::any_of(levee.crests, [&](const Crest& crest) {
      return lies_on(crest, sill.face) && lie_along(crest.segment, mouth.line);
    });
  };
  if (!is_narrow(mouth) && std::ranges::none_of(problem_.levees, has_face)) return std::nullopt;
  return channel;
}

// Of several ways, the one that takes the fewest cells from behind the walls.
bool NarrowChannels::plan(const Mouth& mouth) {
  if (!mouth.walls[0] && !mouth.walls[1]) return false;
  const double beyond = kWidestChannel / length_of(mouth.line);
  const double from = std::max(mouth.from, -beyond);
  const double to = std::min(mouth.to, 1 + beyond);
  const auto taken = [](const Channel& channel) {
    return std::ranges::count_if(channel.steps,
                                 [](const Step& step) { return step.wall.has_value(); });
  };
  std::optional<Channel> best;
  for (const double share : {0.5, 0.41, 0.59, 0.32, 0.68, 0.23, 0.77, 0.14, 0.86, 0.05, 0.95}) {
    std::optional<Channel> channel = channel_at(mouth, std::lerp(from, to, share));
    if (channel && (!best || taken(*channel) < taken(*best))) best = std::move(channel);
    if (best && taken(*best) == 0) break;
  }
  if (best) planned_.push_back(*best);
  return best.has_value();
}

// The wall gets each face of the cell that leads out of the channel, so no water leaves there. They
// share the length that it had on the others.
void NarrowChannels::go_round(const Channel& channel, const Step& step,
                              std::vector<Crest>& wall) const {
  const GridPoint centre = centre_of(step.cell);
  const Crest nearest = std::ranges::min(wall, {}, [&](const Crest& crest) {
    return distance(centre, point_on(crest.drawn, share_nearest(crest.drawn, centre)));
  });
  std::vector<CellFace> outward;
  float length = 0;
  for (const Edge side : {Edge::kNorth, Edge::kEast, Edge::kSouth, Edge::kWest}) {
    const Window next = step.cell.shifted(rows_toward(side), columns_toward(side));
    CellFace face = face_between(step.cell, next);
    bool has_crest = false;
    const bool is_inward = std::ranges::count(channel.steps, next, &Step::cell) > 0;
    for (const Crest& crest : wall) {
      has_crest |= lies_on(crest, face);
      if (is_inward && lies_on(crest, face)) length += crest.length;
    }
    // Water that leaves the channel crosses the wall as it would from the way to this centre.
    const bool leaves_forward = next.top + next.left > step.cell.top + step.cell.left;
    const bool leaves_left = side_of(centre, nearest.segment) > 0;
    face.is_reversed = (leaves_forward != leaves_left) == counts_leftward(nearest);
    if (!is_inward && !has_crest && is_within(face, problem_.grid())) outward.push_back(face);
  }
  for (const CellFace& face : outward) {
    Crest& crest = wall.emplace_back(nearest);
    crest.face = face;
    crest.length = length / static_cast<float>(outward.size());
    crest.is_beside_last = false;
  }
}

// No wall stays across the channel, nor the end of a dike that is drawn up to the sill.
void NarrowChannels::open_up(const Channel& channel, std::vector<Levee>& levees) {
  const Crest& sill = channel.sill;
  const GridPoint middle = point_on(sill.drawn, 0.5);
  const auto runs_past = [&](const Segment& drawn) {
    const double share = share_along(drawn, middle);
    return share >= 0 && share <= 1 && is_dike(drawn, sill.segment, middle);
  };
  const auto clear = [](Levee& levee, const CellFace& face) {
    std::erase_if(levee.crests, [&](const Crest& crest) { return lies_on(crest, face); });
  };
  for (Levee& levee : levees) {
    const bool is_own = &levee == &levees[channel.levee];
    if (levee.gate && !is_own) continue;
    if (std::ranges::none_of(levee.drawn, runs_past)) clear(levee, sill.face);
    for (std::size_t at = 1; at < channel.steps.size(); ++at) {
      const CellFace face = face_between(channel.steps[at - 1].cell, channel.steps[at].cell);
      const auto is_wall_on_it = [&](const Crest& crest) {
        return lies_on(crest, face) && !is_dike(crest.segment, sill.segment, middle);
      };
      if (is_own || std::ranges::any_of(levee.crests, is_wall_on_it)) clear(levee, face);
    }
  }
  levees[channel.levee].crests.push_back(sill);
}

std::vector<Window> NarrowChannels::dig(std::vector<Levee>& levees) const {
  std::vector<Window> taken;
  for (const Channel& channel : planned_) {
    for (const Step& step : channel.steps) {
      if (!step.wall) continue;
      go_round(channel, step, levees[*step.wall].crests);
      taken.push_back(step.cell);
    }
  }
  for (const Channel& channel : planned_) open_up(channel, levees);
  return taken;
}

}  // namespace flood
