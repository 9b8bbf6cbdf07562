#include "input/air_grids.hpp"

#include "core/degrees.hpp"
#include "input/air_words.hpp"
#include "input/globe.hpp"
#include "input/grid_stack.hpp"
#include "input/pixel_finder.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

double unit_of(const AirFile& file, const Quantity& quantity, const GDALMDArray& array) {
  const std::string& text = file.unit.empty() ? array.GetUnit() : file.unit;
  if (const auto size = unit_size(text, quantity.measure)) return *size;
  refuse(file.raster.path, "{}. If it is the {}, state its unit, as in {}",
         text.empty() ? fmt::format("\"{}\" has no unit", array.GetName())
                      : fmt::format(R"("{}" is in "{:.60}")", array.GetName(), text),
         quantity.name, file.raster.stating(fmt::format("unit = {:?}", quantity.measure.unit)));
}

void refuse_other_meaning(const AirFile& file, const Quantity& quantity, const GDALMDArray& array) {
  static const std::map<const Quantity*, std::vector<std::string>> standard_names{
      {&kEastWind, {"eastward_wind", "x_wind", "grid_eastward_wind"}},
      {&kNorthWind, {"northward_wind", "y_wind", "grid_northward_wind"}},
      {&kWindSpeed, {"wind_speed"}},
      {&kWindDirection, {"wind_from_direction"}},
      {&kPressure,
       {"air_pressure_at_mean_sea_level", "air_pressure_at_sea_level", "air_pressure"}}};
  const std::vector<std::string>& known = standard_names.at(&quantity);
  std::string name =
      file.standard_name.empty() ? attribute(array, "standard_name") : file.standard_name;
  if (std::ranges::count(known, name) > 0) return;
  if (name.empty() || name == "unknown") {
    name = attribute(array, "long_name");
    if (!names_something_else(name, quantity)) name = array.GetName();
    if (!names_something_else(name, quantity)) return;
  }
  refuse(
      file.raster.path,
      R"("{}" is the {:.80}, but {} needs the {}. Name another variable. Only if the file is mistaken, state {})",
      array.GetName(), name, quantity.key, quantity.name,
      file.raster.stating(fmt::format("standard_name = {:?}", known[0])));
}

// Where a wind is said to blow, unless that is at 10 m.
std::string other_height(const AirFile& file, const LabelledArray& cube) {
  if (file.height) return *file.height == 10 ? "" : fmt::format("{} m", *file.height);
  static const std::regex vertical(
      "(height|alt|depth|p?lev|isobaric|(air_)?pressure|model_level|hybrid|sigma|atmosphere_).*|z",
      std::regex::icase);
  std::string names = attribute(cube.array(), "coordinates");
  for (const std::size_t other : cube.other_dimensions())
    names += " " + cube.dimension(other).GetName();
  for (const std::string_view name : split(names, " ")) {
    const auto level = cube.variable(std::string(name));
    if (!level || level->GetTotalElementsCount() != 1) continue;
    const std::string standard = attribute(*level, "standard_name");
    if (attribute(*level, "positive").empty() && attribute(*level, "axis") != "Z" &&
        !std::regex_match((standard.empty() ? level->GetName() : standard).substr(0, 60), vertical))
      continue;
    for (const double value : numbers_of(*level)) {
      // A level of 0 stands for the surface.
      const double size =
          level->GetUnit().empty() ? 1 : unit_size(level->GetUnit(), kDistances).value_or(0);
      if (value != 0 && std::abs(value * size - 10) > 0.5)
        return fmt::format("{} = {} {:.20}", name, value, level->GetUnit());
    }
  }
  const std::string kind = attribute(cube.array(), "GRIB_typeOfLevel");
  return kind.starts_with("isobaric") || kind == "hybrid" ? "a level of the kind " + kind : "";
}

void refuse_other_height(const AirFile& file, const LabelledArray& cube) {
  const std::string height = other_height(file, cube);
  if (height.empty()) return;
  refuse(
      file.raster.path,
      R"("{}" is the wind at {}, and not at 10 m. Name another variable. If the file is mistaken, or a factor makes up for it, state {})",
      cube.array().GetName(), height, file.raster.stating("height = 10"));
}

bool follows_own_axes(const AirFile& file, const Quantity& quantity, const GDALMDArray& array) {
  if (&quantity == &kPressure || &quantity == &kWindSpeed) return false;
  const std::string name = attribute(array, "standard_name");
  if (name == "x_wind" || name == "y_wind" || name.starts_with("grid_")) return true;
  if (attribute(array, "GRIB_uvRelativeToGrid") != "1") return false;
  const std::string unit = lower_case(file.unit.empty() ? array.GetUnit() : file.unit);
  if (&quantity != &kWindDirection || !(unit.ends_with("true") || unit.ends_with('t'))) return true;
  if (!file.unit.empty()) return false;
  refuse(
      file.raster.path,
      R"("{}" is in "{}", but has GRIB_uvRelativeToGrid. If it counts from the grid's y, state {}. If from the true north, make that "degrees true".)",
      array.GetName(), array.GetUnit(), file.raster.stating(R"(unit = "degrees")"));
}

// The two pixels along one axis from which a place gets its value.
struct Neighbours {
  // From the outermost centres to the raster's edge, their trend goes on.
  Neighbours(double place, Index count, bool goes_around) {
    const auto before = static_cast<Index>(std::floor(place - 0.5));
    const Index first = goes_around ? before : std::max<Index>(std::min(before, count - 2), 0);
    share = std::clamp(place - 0.5 - static_cast<double>(first), -1.0, 2.0);
    pixels[0] = (first % count + count) % count;
    pixels[1] = (pixels[0] + 1) % count;
  }

  std::array<Index, 2> pixels{};
  double share;
};

class AirCube {
 public:
  AirCube(const AirFile& file, const Quantity& quantity, const Terrain& terrain)
      : file_(file),
        quantity_(quantity),
        stack_(file.raster, file.start, Raster::Holds::kNumbers, quantity.name),
        unit_(unit_of(file, quantity, stack_.array())),
        finder_(terrain, stack_.first()) {
    refuse_other_meaning(file, quantity, stack_.array());
    if (&quantity != &kPressure) refuse_other_height(file, stack_.cube());
  }

  const GridStack& stack() const { return stack_; }

  bool follows_degrees() const { return finder_.follows_degrees(); }

  // Its y lies a right angle to the left of the way in which its columns count.
  GlobePlace axes(Index row, Index column) const {
    const double here = finder_.place_of(row, column).column;
    const double east = finder_.place_of(row, column + 1).column - here;
    const double south = finder_.place_of(row + 1, column).column - here;
    const double length = std::sqrt(east * east + south * south);
    if (length == 0)
      refuse(file_.raster.path,
             "the terrain is too small to show how its axes lie. State its crs.");
    return {0, static_cast<float>(south / length), static_cast<float>(east / length)};
  }

  void require_cover(const Window& grid) const {
    for (const Edge edge : kEdges) {
      for_each_cell(cells_on(edge, grid), [&](Index row, Index column) {
        const Pixel pixel = finder_(row, column);
        if (stack_.first().grid().contains(pixel.row, goes_around() ? 0 : pixel.column)) return;
        refuse(file_.raster.path,
               "it does not reach {}, which is over the terrain. Cut out a larger area.",
               stack_.position(pixel));
      });
    }
  }

  // In cells, along its shorter side.
  double pixel_size(const Window& grid) const {
    const Index cells = std::min({grid.rows(), grid.columns(), kStripColumns});
    const auto [row, column] = finder_.place_of(0, 0);
    double most = 1e-9;
    for (const auto& [y, x] : {finder_.place_of(cells, 0), finder_.place_of(0, cells)})
      most = std::max({most, std::abs(y - row), std::abs(x - column)});
    return static_cast<double>(cells) / most;
  }

  void add_to(Fingerprint& fingerprint) const {
    stack_.first().add_to(fingerprint);
    finder_.add_to(fingerprint);
    stack_.note_misreadings(follows_degrees(), fingerprint);
    fingerprint.add(std::array{unit_});
    fingerprint.add(stack_.axis().times);
  }

  std::vector<float> read(Index index, const Window& nodes, Index spacing) const {
    Window window;
    for_each_node(nodes, spacing, [&](const Neighbours& rows, const Neighbours& columns) {
      for (const Index column : columns.pixels)
        window = window | Window{rows.pixels[0], column, rows.pixels[1] + 1, column + 1};
    });
    const std::vector<double> all = stack_.read(index, window);
    const Plane<const double> pixels{all.data(), window};
    const bool is_direction = &quantity_ == &kWindDirection;
    std::vector<float> values;
    for_each_node(nodes, spacing, [&](const Neighbours& rows, const Neighbours& columns) {
      const auto along = [&](Index row) {
        return between(checked(pixels, index, {row, columns.pixels[0]}),
                       checked(pixels, index, {row, columns.pixels[1]}), columns.share,
                       is_direction);
      };
      const double value =
          between(along(rows.pixels[0]), along(rows.pixels[1]), rows.share, is_direction);
      values.push_back(static_cast<float>(
          &quantity_ == &kWindSpeed ? file_.adjustment.from_zero(value) : file_.adjustment(value)));
    });
    return values;
  }

 private:
  bool goes_around() const { return finder_.columns_around_globe() > 0; }

  void for_each_node(const Window& nodes, Index spacing, const auto& action) const {
    const Window raster = stack_.first().grid();
    for_each_cell(nodes, [&](Index row, Index column) {
      const auto [y, x] = finder_.place_of(row * spacing, column * spacing);
      action(Neighbours(y, raster.rows(), false), Neighbours(x, raster.columns(), goes_around()));
    });
  }

  double checked(const Plane<const double>& pixels, Index index, const Pixel& pixel) const {
    const double stored = *pixels.at(pixel.row, pixel.column);
    if (quantity_.can_be(stored * unit_)) return stored * unit_;
    if (std::isnan(stored)) {
      refuse(file_.raster.path,
             "its grid of {} has no {} at {}, which is over or beside the terrain. Fill its gaps.",
             stack_.time_text(index), quantity_.name, stack_.position(pixel));
    }
    refuse(file_.raster.path, "at {} and {}, {}. If it marks missing data, fill that gap.",
           stack_.position(pixel), stack_.time_text(index), quantity_.objection_to(stored * unit_));
  }

  AirFile file_;
  const Quantity& quantity_;
  GridStack stack_;
  double unit_;
  PixelFinder finder_;
};

}  // namespace

AirGrids open_air_grids(const AirFile& file, const Quantity& quantity, const Terrain& terrain,
                        double from, double until, Fingerprint& fingerprint) {
  const auto cube = std::make_shared<const AirCube>(file, quantity, terrain);
  cube->require_cover(terrain.grid());
  cube->add_to(fingerprint);
  const auto read = [cube](std::size_t time, const Window& nodes, Index spacing) {
    return cube->read(static_cast<Index>(time), nodes, spacing);
  };
  const GridStack& stack = cube->stack();
  AirGrids grids{stack.axis().times, cube->pixel_size(terrain.grid()), read};
  // As for a series, times with no date are made by hand, and may have any gaps.
  if (stack.axis().dated) refuse_gaps(file, grids.times, from, until);
  if (!follows_own_axes(file, quantity, stack.array())) return grids;
  if (cube->follows_degrees()) {
    grids.axes = std::bind_front(&AirCube::axes, cube);
  } else {
    // Axes with no coordinate system are the terrain's.
    Globe globe(terrain);
    if (const OGRSpatialReference axes = crs_of(stack.first());
        globe.is_placed() && !axes.IsEmpty())
      globe.find_north(axes, file.raster.path);
    // 0.4.0 counted every direction from the true north.
    const bool is_direction = &quantity == &kWindDirection;
    if (!is_direction) globe.add_to(fingerprint);
    if (is_direction && globe.is_placed() && !crs_of(stack.first()).IsGeographic())
      fingerprint.note_misreading("directions", file.raster.as_written);
    grids.axes = globe;
  }
  return grids;
}

// A forecast's steps may lengthen, so a gap has shorter intervals on both sides. At either end, it
// is more than a change from 1 hour to 3, or from 3 to 6.
void refuse_gaps(const AirFile& file, std::span<const double> times, double from, double until) {
  constexpr double kHarmless = 3600;
  if (file.is_uneven || times.size() < 3) return;
  const std::size_t last = times.size() - 2;
  const auto length = [&](std::size_t at) { return times[at + 1] - times[at]; };
  const auto longest_beside = [&](std::size_t at) {
    return (length(at) > kHarmless ? 2 : 3) * length(at);
  };
  std::vector<double> shortest_after(last + 1, HUGE_VAL);
  for (std::size_t at = last; at > 0; --at)
    shortest_after[at - 1] = std::min(shortest_after[at], length(at));
  double shortest = HUGE_VAL;
  for (std::size_t at = 0; at <= last; shortest = std::min(shortest, length(at++))) {
    const double longest = at == 0      ? longest_beside(1)
                           : at == last ? longest_beside(at - 1)
                                        : kLongestInterval * std::max(shortest, shortest_after[at]);
    if (length(at) <= std::max(longest, kHarmless) || times[at + 1] <= from || times[at] >= until)
      continue;
    refuse(file.raster.path,
           "it has no grids between {} and {}. Add them. If the weather is to change evenly in "
           "that time, state {}",
           moment_text(times[at], file.start), moment_text(times[at + 1], file.start),
           file.raster.stating(R"(spacing = "uneven")"));
  }
}

void require_times(const AirFile& file, const AirGrids& grids, double from, double until) {
  if (grids.times.front() <= from && grids.times.back() >= until) return;
  refuse(file.raster.path,
         "its grids run from {} to {}, and the forecast from {} to {}. Add grids, or change start "
         "or duration.",
         moment_text(grids.times.front(), file.start), moment_text(grids.times.back(), file.start),
         moment_text(from, file.start), moment_text(until, file.start));
}

}  // namespace flood
