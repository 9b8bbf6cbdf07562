#include "input/outflow_checks.hpp"

#include <algorithm>

#include "core/river_slopes.hpp"
#include "input/rated_channels.hpp"
#include "input/refuse.hpp"
#include "input/river_ends.hpp"
#include "input/watercourse.hpp"

namespace flood {
namespace {

using Shared = std::shared_ptr<const Scenario>;

// No rating starts this far above its river's bed.
constexpr double kHighestRatingStart = 50;  // m

std::string position(const Scenario& scenario, const Finding& cell) {
  return fmt::format("x = {:.10g}, y = {:.10g}",
                     scenario.placement.x(static_cast<double>(cell.column) + 0.5),
                     scenario.placement.y(static_cast<double>(cell.row) + 0.5));
}

std::string box_around(const Scenario& scenario, const Window& cells) {
  const Placement& map = scenario.placement;
  return fmt::format(
      "box = [{:.10g}, {:.10g}, {:.10g}, {:.10g}]", map.x(static_cast<double>(cells.left)),
      map.y(static_cast<double>(cells.bottom)), map.x(static_cast<double>(cells.right)),
      map.y(static_cast<double>(cells.top)));
}

Finding lowest_outlet(const Problem& problem, const Window& cells, std::size_t outflow) {
  Finding lowest;
  for (const Outlet& outlet : find_outlets(problem, cells)) {
    if (outflow == outlet.outflow)
      lowest = std::min(lowest, {outlet.bed, outlet.row, outlet.column});
  }
  return lowest;
}

void check_rating(const Scenario& scenario, const Series& rating, const Finding& lowest,
                  const std::string& place) {
  if (rating.times.back() > lowest.value &&
      rating.times.front() < lowest.value + kHighestRatingStart &&
      rating.at(lowest.value) < rating.values.back() / 2)
    return;
  refuse(
      place,
      "this outflow's rating runs from a level of {:.6g} m to {:.6g} m, but its lowest ground is "
      "at {:.6g} m, at {}. Give levels on the terrain's datum in the first column, and not "
      "depths or a gauge's readings. Begin with a low flow, of under half the greatest.",
      rating.times.front() + scenario.datum, rating.times.back() + scenario.datum,
      lowest.value + scenario.datum, position(scenario, lowest));
}

void check_one_channel(const Scenario& scenario, std::size_t number, const std::string& place) {
  const auto parted = find_parted_river(scenario.problem, number);
  if (!parted) return;
  refuse(
      place,
      "at a level of {:.6g} m, a bank parts this outflow's {} from its {}. If the river is the "
      "first, it would get only {:.0f}% of the rating's discharge. Give the rating the box of "
      "its own river, and the rest an earlier outflow with no rating. If the river flows on both "
      "sides at one level, add this line to the outflow: braided = true",
      parted->level + scenario.datum, box_around(scenario, parted->channel),
      box_around(scenario, parted->beyond), 100 * parted->share);
}

std::string describe_slope(const Scenario& scenario, const Finding& lowest,
                           const std::string& place) {
  const std::vector<Outlet> outlets =
      find_outlets(scenario.problem, slope_square_at(lowest.row, lowest.column));
  const auto outlet = std::ranges::find_if(outlets, [&](const Outlet& one) {
    return one.row == lowest.row && one.column == lowest.column;
  });
  const RiverSlope river = river_slopes(scenario.problem, outlets)[outlet - outlets.begin()];
  return fmt::format(
      "{}: at its lowest, {}, this outflow takes a slope of {:.2g}, {}. To overrule it, state "
      "slope.",
      place, position(scenario, lowest), river.slope,
      river.length > 0 ? fmt::format("from the last {:.0f} m of the stream", river.length)
                       : "as the ground shows no fall");
}

Requirement usable(const Shared& scenario, std::size_t number, const std::string& place) {
  const Outflow& outflow = scenario->problem.outflows[number];
  Requirement requirement{
      .searches = {[=](const Window& cells) {
        const Problem& problem = scenario->problem;
        return lowest_outlet(problem, problem.outflows[number].cells(problem.grid()) & cells,
                             number);
      }},
      .check = [=, rating = outflow.rating](std::span<const Finding> lowest) {
        if (!lowest[0].exists()) {
          refuse(place,
                 "no water could leave by this outflow. It needs ground that meets the grid's edge "
                 "or NODATA, and that no later outflow covers.");
        }
        if (rating) check_rating(*scenario, *rating, lowest[0], place);
      }};
  if (outflow.rating && !outflow.is_braided) {
    requirement.check_old_job = [=] { check_one_channel(*scenario, number, place); };
    requirement.check = [both = requirement](std::span<const Finding> lowest) {
      both.check(lowest);
      both.check_old_job();
    };
  }
  if (!outflow.slope && !outflow.rating) {
    requirement.remark = [=](std::span<const Finding> lowest) {
      return describe_slope(*scenario, lowest[0], place);
    };
  }
  return requirement;
}

void check_rise(const Scenario& scenario, const Finding& valley, double rise,
                const std::string& place) {
  if (rise <= kHarmlessRise) return;
  constexpr Index kHalfBox = 5;  // cells
  const Window cell{valley.row, valley.column, valley.row + 1, valley.column + 1};
  refuse(place,
         "a valley on the terrain's rim, at {}, ends at NODATA or a closed edge, which is a wall. "
         "Water {} leave by this outflow or any other. If a river leaves there, give it an outflow "
         "that spans the valley, such as {}. If the wall "
         "is meant, add this line to the outflow: spillway = true",
         position(scenario, valley),
         rise < kWall ? fmt::format("would rise there by {:.3g} m before it could", rise)
                      : "that gathers there could never",
         box_around(scenario, cell.grown(kHalfBox)));
}

Requirement no_dammed_river(const Shared& scenario, const std::string& place) {
  const auto check = [=](std::span<const Finding> least) {
    const Finding& way_out = least[0];
    const Finding& valley = least[1];
    const Finding& dam = least[2].value == kCourseUnknown ? least.back() : least[2];
    if (valley.exists() && initial_surface(scenario->problem, valley) + kHarmlessRise <
                               initial_surface(scenario->problem, way_out))
      check_rise(*scenario, valley, way_out.value - valley.value, place);
    check_rise(*scenario, dam, -dam.value, place);
  };
  Requirement requirement{
      {[=](const Window& cells) { return lowest_way_out(scenario->problem, cells); },
       [=](const Window& cells) { return lowest_valley_on_rim(scenario->problem, cells); },
       [=](const Window& cells) { return worst_dam_below_sources(scenario->problem, cells); }},
      check};
  // Water whose course is unknown may get to any valley.
  if (const Window grid = scenario->problem.grid(); grid.size() > kCellsAlwaysFollowed) {
    requirement.searches.emplace_back([=](const Window& cells) {
      return worst_dam_on_rim(scenario->problem, cells, {&grid, 1});
    });
  }
  return requirement;
}

}  // namespace

std::vector<Requirement> outflow_requirements(const Scenario& scenario,
                                              std::span<const std::string> places) {
  const auto shared = std::make_shared<const Scenario>(scenario);
  const std::vector<Outflow>& outflows = scenario.problem.outflows;
  std::vector<Requirement> requirements;
  for (std::size_t number = 0; number < outflows.size(); ++number)
    requirements.push_back(usable(shared, number, places[number]));
  if (!outflows.empty() && std::ranges::none_of(outflows, &Outflow::is_spillway))
    requirements.push_back(no_dammed_river(shared, places[0]));
  return requirements;
}

}  // namespace flood
