#include "input/air_grids.hpp"

#include "core/degrees.hpp"
#include "input/globe.hpp"
#include "input/grid_stack.hpp"
#include "input/pixel_finder.hpp"
#include "input/refuse.hpp"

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

// Of CF's standard names, those that are easily taken for the quantity.
void refuse_other_meaning(const std::string& path, const Quantity& quantity,
                          const GDALMDArray& array) {
  static const std::map<std::string, const Quantity*> meanings{{"eastward_wind", &kEastWind},
                                                               {"x_wind", &kEastWind},
                                                               {"grid_eastward_wind", &kEastWind},
                                                               {"northward_wind", &kNorthWind},
                                                               {"y_wind", &kNorthWind},
                                                               {"grid_northward_wind", &kNorthWind},
                                                               {"wind_speed", &kWindSpeed},
                                                               {"wind_speed_of_gust", nullptr},
                                                               {"wind_to_direction", nullptr},
                                                               {"surface_air_pressure", nullptr}};
  const auto found = meanings.find(attribute(array, "standard_name"));
  if (found == meanings.end() || found->second == &quantity) return;
  refuse(path, R"("{}" is the {}, but {} needs the {}. Name another variable.)", array.GetName(),
         found->first, quantity.key, quantity.name);
}

bool follows_own_axes(const GDALMDArray& array) {
  const std::string name = attribute(array, "standard_name");
  return name == "x_wind" || name == "y_wind" || name.starts_with("grid_") ||
         attribute(array, "GRIB_uvRelativeToGrid") == "1";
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
    refuse_other_meaning(file.raster.path, quantity, stack_.array());
  }

  const GridStack& stack() const { return stack_; }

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
                        Fingerprint& fingerprint) {
  const auto cube = std::make_shared<const AirCube>(file, quantity, terrain);
  cube->require_cover(terrain.grid());
  cube->add_to(fingerprint);
  const auto read = [cube](std::size_t time, const Window& nodes, Index spacing) {
    return cube->read(static_cast<Index>(time), nodes, spacing);
  };
  const GridStack& stack = cube->stack();
  AirGrids grids{stack.axis().times, cube->pixel_size(terrain.grid()), read};
  if ((&quantity == &kEastWind || &quantity == &kNorthWind) && follows_own_axes(stack.array())) {
    // Axes with no coordinate system are the terrain's.
    Globe globe(terrain);
    if (const OGRSpatialReference axes = crs_of(stack.first());
        globe.is_placed() && !axes.IsEmpty())
      globe.find_north(axes, file.raster.path);
    globe.add_to(fingerprint);
    grids.axes = globe;
  }
  return grids;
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
