#include "input/surge_sections.hpp"

#include "core/air.hpp"
#include "input/live_air.hpp"
#include "input/live_file.hpp"
#include "input/named_files.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

constexpr double kGreatestDrag = 0.02;

// So that a gap in a late grid does not end a forecast that has run for a day.
Requirement whole_grids(const AirPlan& plan, std::vector<double> times) {
  const auto read = [plan, times = std::move(times)](const Window& cells) {
    Air air(plan);
    for (const double time : times) air.weather({.start = time}, cells);
    return Finding();
  };
  return {{read}, [](std::span<const Finding>) {}};
}

}  // namespace

SurgeSections::SurgeSections(const Section& top, const Terrain& terrain, FeedReader& feeds,
                             Fingerprint& fingerprint, Statements& statements, Scenario& scenario)
    : top_(top),
      terrain_(terrain),
      feeds_(feeds),
      fingerprint_(fingerprint),
      statements_(statements),
      scenario_(scenario),
      globe_(terrain) {}

void SurgeSections::read_coriolis() {
  // It turns currents as the earth does. It is off because it costs time, and changes next to
  // nothing in a river. Turn it on for a sea or a wide estuary (journal/flood-surge.md).
  plan_.has_coriolis = top_.has_table("coriolis") || top_.flag("coriolis", false);
  if (!plan_.has_coriolis) return;
  if (top_.has_table("coriolis")) {
    const double latitude = top_.table("coriolis", {"latitude"}).number("latitude");
    if (std::abs(latitude) > 90)
      refuse(top_.place("coriolis"), "latitude is in degrees, from -90 in the south to 90");
    return globe_.set_latitude(latitude);
  }
  if (!globe_.is_placed()) {
    refuse(top_.place("coriolis"),
           "the terrain has no coordinate system, and so no latitude. State its crs, or write "
           "coriolis = {{ latitude = 52 }}");
  }
  globe_.find_latitudes(top_.place("coriolis"));
}

void SurgeSections::read_wind(const Section& section) {
  if (plan_.wind)
    refuse(section.place(),
           "a scenario has one wind. If it varies from place to place, give grids.");
  for (const char* polar : {"speed", "direction", "offset"}) {
    for (const char* part : {"east", "north"}) section.require_at_most_one(part, polar);
  }
  Wind wind{.is_polar = !section.has("east") && !section.has("north")};
  if (section.has("drag")) {
    if (section.positive("drag") > kGreatestDrag)
      refuse(section.place("drag"), "drag is the whole coefficient, such as 0.002");
    wind.drag = static_cast<float>(section.number("drag"));
  }
  const Adjustment adjustment = Adjustment::of(section);
  wind.parts = {
      value(section, wind.is_polar ? kWindSpeed : kEastWind, adjustment),
      wind.is_polar ? value(section, kWindDirection, {}) : value(section, kNorthWind, adjustment)};
  if (globe_.is_placed()) globe_.find_north(OGRSpatialReference(), section.place());
  plan_.wind = std::move(wind);
}

void SurgeSections::read_pressure(const Section& section) {
  if (plan_.pressure) {
    refuse(section.place(),
           "a scenario has one pressure. If it varies from place to place, give grids.");
  }
  Adjustment adjustment = Adjustment::of(section);
  adjustment.offset += (1 - adjustment.factor) * kStandardPressure;
  plan_.pressure = value(section, kPressure, adjustment);
  const auto follows = [](const Section& level) { return level.has("reference_pressure"); };
  if (!names_grids(section, "pressure") && std::ranges::none_of(top_.sections("level"), follows)) {
    refuse(section.place("pressure"),
           "a pressure that is the same everywhere moves no water by itself. Give grids, or add "
           "reference_pressure = {} to the [[level]] of a sea that is to follow it.",
           kStandardPressure);
  }
}

AirValue SurgeSections::value(const Section& section, const Quantity& quantity,
                              const Adjustment& adjustment) {
  if (!names_grids(section, quantity.key)) return {feeds_.series(section, quantity, adjustment)};
  AirFile file = air_file(section, quantity.key);
  file.start = scenario_.start;
  file.adjustment = adjustment;
  const Problem& problem = scenario_.problem;
  for (const char* statement : {"spacing", "standard_name", "height"})
    statements_.add_harmless(file.raster, statement);
  statements_.add_time_unit(file.raster, file.is_live);
  AirValue value;
  if (file.is_live) {
    const OGRSpatialReference ours = crs_of(terrain_, OGRSpatialReference(), section.place());
    if (!file.raster.crs.empty() &&
        on_globe(parse_crs(file.raster.crs, section.place())).IsSame(&ours))
      statements_.add_harmless(file.raster, "crs");
    note_live_misreadings(file, fingerprint_, [&](const AirFile& copy, Fingerprint& reading) {
      open_air_grids(copy, quantity, terrain_, 0, 0, reading);
    });
    value.series.feed =
        feeds_.add_grids(live_air(file, quantity, terrain_, problem.start_time), file.raster);
  } else {
    for (const char* statement : {"crs", "unit"}) statements_.add_harmless(file.raster, statement);
    value.grids = open_air_grids(file, quantity, terrain_, problem.start_time, problem.duration,
                                 fingerprint_);
    require_times(file, *value.grids, problem.start_time, problem.duration);
  }
  return value;
}

void SurgeSections::finish() {
  if (!plan_.acts()) return;
  globe_.add_to(fingerprint_);
  plan_.globe = globe_;
  Problem& problem = scenario_.problem;
  std::vector<double> times;
  for_each_value(plan_, [&](const AirValue& value) {
    if (!value.grids) return;
    times.push_back(problem.start_time);
    std::ranges::copy_if(value.grids->times, std::back_inserter(times), [&](double time) {
      return time > problem.start_time && time < problem.duration;
    });
  });
  std::ranges::sort(times);
  if (!times.empty()) problem.requirements.push_back(whole_grids(plan_, std::move(times)));
}

void read_sea_keys(const Section& section, const Section& top, Level& level) {
  level.is_open = section.flag("open", false);
  if (level.is_open && section.has("mask"))
    refuse(section.place("open"), "only an edge can be open. Give an edge in place of the mask.");
  if (!section.has("reference_pressure")) return;
  const std::string place = section.place("reference_pressure");
  level.reference_pressure = section.number("reference_pressure");
  if (!kPressure.can_be(*level.reference_pressure))
    refuse(place, "reference_pressure is in hPa, such as {}", kStandardPressure);
  if (!top.has("pressure")) refuse(place, "add a [[pressure]] for this level to follow");
}

}  // namespace flood
