#include "input/openings.hpp"

#include <fmt/format.h>

#include <numbers>

#include "core/stairs.hpp"
#include "input/crest_faces.hpp"

namespace flood {
namespace {

// One points at the other's end, which does not point away.
bool face_each_other(const Segment& one, const Segment& other) {
  const Segment gap{one[1], other[1]};
  const auto [less, more] =
      std::minmax({dot(one, gap) / length_of(one), -dot(other, gap) / length_of(other)});
  return less >= 0 && more >= length_of(gap) / std::numbers::sqrt2;
}

bool share_end(const Segment& one, const Segment& other) {
  return std::ranges::any_of(one, [&](const GridPoint& end) {
    return length_of({end, other[0]}) == 0 || length_of({end, other[1]}) == 0;
  });
}

// None if another line stands in the gap, or has one of its faces too.
std::vector<Crest> crests_in(const Segment& gap, const CrestsByCorner& levees, const Window& grid) {
  std::vector<Crest> crests;
  for (Crest crest : crests_along(gap, 0, 0, 0, grid)) {
    if (levees.covers(point_on(crest.drawn, 0.5))) return {};
    if (crest.is_beside_last) {
      const Crest* const host = levees.host_of(crest);
      if (!host || !share_end(host->segment, gap)) return {};
      crest.face = host->face;
    }
    const GridPoint corner{static_cast<double>(crest.face.row + 1),
                           static_cast<double>(crest.face.column + 1)};
    const auto lines = std::ranges::count_if(levees.around(corner), [&](const Crest* one) {
      return !one->is_beside_last && one->face.both_cells() == crest.face.both_cells();
    });
    if (lines > (crest.is_beside_last ? 1 : 0)) return {};
    crest.height = -kWall;
    crest.is_narrow = true;
    if (is_within(crest.face, grid)) crests.push_back(crest);
  }
  return crests;
}

}  // namespace

double widest_miss(double cell_size) { return std::clamp(cell_size / 4, 0.1, 1.0); }

std::vector<Segment> free_ends(const Problem& problem) {
  std::map<std::pair<double, double>, std::vector<Segment>> at_point;
  for (const Levee& levee : problem.levees) {
    for (const auto& [from, to] : levee.drawn) {
      if (length_of({from, to}) == 0) continue;
      at_point[{to.row, to.column}].push_back({from, to});
      at_point[{from.row, from.column}].push_back({to, from});
    }
  }
  std::vector<Segment> ends;
  for (const auto& [point, segments] : at_point) {
    if (segments.size() == 1) ends.push_back(segments[0]);
  }
  return ends;
}

std::vector<Crest> openings_between_levees(const Problem& problem) {
  const std::vector<Segment> ends = free_ends(problem);
  std::vector<std::tuple<double, std::size_t, std::size_t>> gaps;
  for (std::size_t one = 0; one < ends.size(); ++one) {
    for (std::size_t other = one + 1;
         other < ends.size() && ends[other][1].row - ends[one][1].row <= kWidestNarrows; ++other) {
      const double length = length_of({ends[one][1], ends[other][1]});
      if (length <= kWidestNarrows && face_each_other(ends[one], ends[other]))
        gaps.emplace_back(length, one, other);
    }
  }
  if (gaps.empty()) return {};
  std::ranges::sort(gaps);
  CrestsByCorner levees;
  for (const Levee& levee : problem.levees) levees.add(levee.crests);
  std::vector<char> is_taken(ends.size());
  std::vector<Crest> openings;
  for (const auto& [length, one, other] : gaps) {
    if (is_taken[one] || is_taken[other]) continue;
    is_taken[one] = is_taken[other] = 1;
    for (Crest crest : crests_in({ends[one][1], ends[other][1]}, levees, problem.grid())) {
      if (length * problem.cell_size <= widest_miss(problem.cell_size)) {
        if (crest.is_beside_last) continue;
        crest.length = 0;
      }
      openings.push_back(crest);
    }
  }
  return openings;
}

std::vector<std::string> notices_of_openings(const Problem& problem, const Placement& map) {
  std::vector<std::string> notices;
  for (const Crest& crest : problem.openings) {
    const double cells = length_of(crest.segment);
    if (crest.length == 0 || cells >= 1) continue;
    const GridPoint middle = point_on(crest.segment, 0.5);
    std::string notice = fmt::format(
        "water can pass a gap of {:.3g} m between two levees at x = {:.10g}, y = {:.10g}. If "
        "there is none, join their ends.",
        cells * problem.cell_size, map.x(middle.column), map.y(middle.row));
    if (notices.empty() || notices.back() != notice) notices.push_back(std::move(notice));
  }
  return notices;
}

}  // namespace flood
