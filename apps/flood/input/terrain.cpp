#include "input/terrain.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/parallel.hpp"
#include "input/gap_filling.hpp"
#include "input/map_units.hpp"
#include "input/refuse.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

constexpr double kGreatestInMask = 255;  // which many programs write for inside

// Some values of a raster, on the terrain's grid.
struct Strip {
  Window cells;
  const double* values;
  const Raster& raster;
  const Placement& grid;
};

// One of them.
struct Sample {
  const double& value;
  const Strip& strip;

  Index number() const { return &value - strip.values; }

  [[noreturn]] void reject(std::string_view reason) const {
    const auto& [cells, values, raster, grid] = strip;
    const Index row = cells.top + number() / cells.columns();
    const Index column = cells.left + number() % cells.columns();
    refuse(raster.file().path, "{} at x = {:.10g}, y = {:.10g} {}",
           std::isnan(value) ? "NODATA" : fmt::format("the value {:.8g}", raster.as_stored(value)),
           grid.x(static_cast<double>(column) + 0.5), grid.y(static_cast<double>(row) + 0.5),
           reason);
  }

  [[noreturn]] void reject_unless_missing(std::string_view reason) const {
    const Raster& raster = strip.raster;
    std::vector<double> marks = raster.file().nodata.value_or(std::vector<double>());
    marks.push_back(raster.as_stored(value));
    const std::string statement = fmt::format("nodata = [{:.8g}]", fmt::join(marks, ", "));
    reject(fmt::format("{}. If it marks missing data, state {}", reason,
                       raster.file().stating(statement)));
  }

  [[noreturn]] void reject_as_mark() const {
    reject_unless_missing("looks like a mark. If it is real, state nodata = []");
  }
};

// At 2,000 m a float resolves only 0.1 mm, a tenth of the depth at which water starts to flow. So
// heights count from the whole hundred metres next to the lowest of some samples of the ground.
double choose_datum(const Raster& raster) {
  constexpr Index kSamples = 4;
  constexpr Index kSampleColumns = 256;
  const Window grid = raster.grid();
  std::optional<double> lowest;
  for (Index down = 0; down < kSamples; ++down) {
    const Index row = grid.rows() * (2 * down + 1) / (2 * kSamples);
    const Index left = std::max<Index>(grid.columns() - kSampleColumns, 0) / 2;
    for (const double height :
         raster.sample(grid & Window{row, left, row + 1, left + kSampleColumns})) {
      if (is_height(height)) lowest = std::min(height, lowest.value_or(height));
    }
  }
  return 100 * std::trunc(lowest.value_or(0) / 100);
}

// The terrain's grid among the cells of another raster, which must match them and may be larger.
Window locate(const Raster& terrain, const Raster& other) {
  const Placement& ours = terrain.placement();
  const Placement& theirs = other.placement();
  const auto rows = static_cast<double>(terrain.grid().rows());
  const auto columns = static_cast<double>(terrain.grid().columns());
  const double top = theirs.row(ours.north);
  const double left = theirs.column(ours.west);
  const auto is_zero = [](double cells) { return std::abs(cells) < 0.01; };

  const auto fix = [&] {
    return other.warp_remedy(fmt::format("{}-te {} {} {} {} -ts {} {}",
                                         same_crs_options(other, terrain), ours.west, ours.y(rows),
                                         ours.x(columns), ours.north, columns, rows));
  };
  if (other.is_rotated()) refuse(other.file().path, "it is rotated. {}.", fix());
  if (!is_zero(theirs.row(ours.y(rows)) - top - rows) ||
      !is_zero(theirs.column(ours.x(columns)) - left - columns)) {
    refuse(other.file().path,
           "its cells are {:.6g} by {:.6g} and the terrain's {:.6g} by {:.6g}. {}.",
           theirs.cell_width, theirs.cell_height, ours.cell_width, ours.cell_height, fix());
  }
  const Window window{std::llround(top), std::llround(left), std::llround(top + rows),
                      std::llround(left + columns)};
  if (!is_zero(std::remainder(top, 1)) || !is_zero(std::remainder(left, 1))) {
    refuse(
        other.file().path,
        "it is shifted {:.3g} cells east and {:.3g} north of the terrain. Half a cell means that "
        "one file gives a corner where it should give a centre. {}.",
        0 - left, top, fix());
  }
  if ((window & other.grid()) != window) {
    refuse(other.file().path, "it does not cover the whole terrain. {}.", fix());
  }
  if (!(distance_between_systems(terrain, other) < ours.cell_width / 2)) {
    refuse(
        other.file().path,
        "its coordinate system is {}, and the terrain's {}, so it lies elsewhere. Name a file of "
        "this terrain, or if one of the two systems is wrong, state the right crs for that file.",
        other.band().crs.GetName(), terrain.band().crs.GetName());
  }
  return window;
}

// Those whose centres lie in it.
Window cells_in(const std::array<double, 4>& box, const Raster& terrain, const Placement& map) {
  const auto index = [](double place) { return std::llround(std::clamp(place, -1e10, 1e10)); };
  const auto [x0, y0, x1, y1] = box;
  const Window cells =
      terrain.grid() & Window{index(map.row(std::max(y0, y1))), index(map.column(std::min(x0, x1))),
                              index(map.row(std::min(y0, y1))),
                              index(map.column(std::max(x0, x1)))};
  if (!cells.empty()) return cells;
  refuse(terrain.file().path, "the box [{:.12g}] of its fill or walls has no cell of it",
         fmt::join(box, ", "));
}

Requirement::Search search_for(const std::function<bool(const Window&)>& is_found_in) {
  return [is_found_in](const Window& cells) {
    return Finding{is_found_in(cells) ? Finding::kEnough : Finding::kNothing};
  };
}

}  // namespace

double infiltration_unit(const Raster& raster) {
  if (raster.file().unit) return *raster.file().unit;
  const std::string unit = raster.band().dataset->GetRasterBand(1)->GetUnitType();
  if (unit.empty()) return 1;
  if (const auto size = unit_size(unit, kRainRates)) return *size;
  refuse(raster.file().path, "\"{:.60}\" is no unit of infiltration. State one, as in {}", unit,
         raster.file().stating(R"(unit = "mm/h")"));
}

Terrain::Terrain(std::shared_ptr<const Raster> raster)
    : raster_(std::move(raster)),
      placement_(place_on_ground(*raster_)),
      datum_(choose_datum(*raster_)) {
  for (const auto& box : raster_->file().walls.boxes)
    walls_.push_back(cells_in(box, *raster_, placement_));
  heights_ = filled(on_grid(raster_));
  require_on_ground(
      [](const Window& /*window*/, std::span<float> ones) { std::ranges::fill(ones, 1); }, *raster_,
      "it is all NODATA, so there is no ground to flood");
}

HeightMap::Read Terrain::on_grid(const std::shared_ptr<const Raster>& raster) const {
  return [raster, origin = locate(*raster_, *raster)](const Window& window) {
    return raster->read(window.shifted(origin.top, origin.left));
  };
}

HeightMap::Read Terrain::filled(const HeightMap::Read& read) const {
  const Areas& fill = raster_->file().fill;
  HeightMap::Read all = read;
  if (fill.has_word) {
    all =
        with_seams_filled(read, grid(), placement_.cell_width * placement_.metres_per_unit, walls_);
  }
  for (const auto& box : fill.boxes) {
    const Window cells = cells_in(box, *raster_, placement_);
    if (cells.size() > kMostFilledCells) {
      refuse(raster_->file().path,
             "a box to fill has {} cells, and may have {}. Give each hole its own box.",
             cells.size(), kMostFilledCells);
    }
    all = with_box_filled(all, grid(), cells);
  }
  return all;
}

// Every worker does this at every start, so the pieces are taken in a scattered order, in which the
// first few usually settle it.
void Terrain::require_on_ground(Field field, const Raster& source,
                                std::string_view otherwise) const {
  const auto is_met_in = [field = std::move(field), terrain = raster_](const Window& window,
                                                                       bool is_sample = false) {
    std::vector<float> values(window.size());
    field(window, values);
    if (std::ranges::count(values, 0) == std::ssize(values)) return false;
    const std::vector<double> heights = is_sample ? terrain->sample(window) : terrain->read(window);
    for (std::size_t cell = 0; cell < values.size(); ++cell) {
      if (values[cell] != 0 && !std::isnan(heights[cell])) return true;
    }
    return false;
  };
  constexpr Index kPieceRows = 16;
  constexpr Index kPieceColumns = 1024;
  constexpr Index kMostPieces = 256;
  const Index across = (grid().columns() + kPieceColumns - 1) / kPieceColumns;
  const Index count = across * ((grid().rows() + kPieceRows - 1) / kPieceRows);
  Index stride = count * 5 / 8 + 1;
  while (std::gcd(stride, count) != 1) ++stride;
  for (Index turn = 0; turn < std::min(count, kMostPieces); ++turn) {
    const Index piece = (count / 2 + turn * stride) % count;
    const Index top = piece / across * kPieceRows;
    const Index left = piece % across * kPieceColumns;
    if (is_met_in(grid() & Window{top, left, top + kPieceRows, left + kPieceColumns}, true)) return;
  }
  if (count <= kMostPieces) refuse(source.file().path, "{}", otherwise);
  const auto check = [path = source.file().path,
                      complaint = std::string(otherwise)](std::span<const Finding> found) {
    if (!found[0].exists()) refuse(path, "{}", complaint);
  };
  open_->push_back({{search_for(is_met_in)}, check});
}

template <class Convert>
Field Terrain::field(std::shared_ptr<const Raster> raster, Convert convert,
                     HeightMap::Read read) const {
  const Window origin = locate(*raster_, *raster);
  if (!read) read = on_grid(raster);
  return [raster, convert, read, origin, grid = placement()](const Window& window,
                                                             std::span<float> out) {
    // In strips, so that the doubles in between stay in the cache.
    const Index strip_rows = CheckedBlocks::block_rows(raster->grid());
    Convert own = convert;  // which may have a memory
    float* next = out.data();
    for (Window strip = window; strip.top < window.bottom; strip.top = strip.bottom) {
      strip.bottom =
          std::min(strip.top + strip_rows - (origin.top + strip.top) % strip_rows, window.bottom);
      const auto values = read(strip);
      const Strip place{strip, values.data(), *raster, grid};
      for (const double& value : values) *next++ = static_cast<float>(own(Sample{value, place}));
    }
  };
}

Field Terrain::bed() const {
  return field(
      raster_,
      [datum = datum_](const Sample& cell) -> double {
        if (std::isnan(cell.value)) return kWall;
        if (is_height(cell.value)) return cell.value - datum;
        cell.reject_unless_missing("is not a height on Earth");
      },
      heights_);
}

Field Terrain::manning(std::shared_ptr<const Raster> raster) const {
  // Buildings may have an n of several, but some ground is smoother.
  require_on_ground(
      field(raster, [](const Sample& cell) { return !(cell.value >= 1); }), *raster,
      "all its values are 1 or more, like classes of land use. Replace each by its Manning's "
      "n, such as 0.04.");
  // Half of a coastal grid may be NODATA in both rasters, so the terrain is read a strip at a time.
  auto has_ground = [terrain = *this, cells = Window(),
                     ground = std::vector<bool>()](const Sample& cell) mutable -> bool {
    if (cells != cell.strip.cells) ground = terrain.ground(cells = cell.strip.cells);
    return ground[cell.number()];
  };
  const HeightMap::Read read = filled(on_grid(raster));  // as it may have the terrain's gaps
  return field(
      std::move(raster),
      [has_ground](const Sample& cell) mutable {
        if (cell.value > 0 && cell.value <= kGreatestManning) return cell.value;
        if (!has_ground(cell)) return 1.0;  // no water meets the roughness of a wall
        cell.reject("is not a Manning's n, such as 0.04, and the terrain has ground there");
      },
      read);
}

Field Terrain::initial_depth(std::shared_ptr<const Raster> raster) const {
  require_unit(*raster, placement_);
  return field(std::move(raster), [](const Sample& cell) {
    if (std::isnan(cell.value)) return 0.0;
    if (cell.value >= 0 && cell.value <= kGreatestHeight) return cell.value;
    cell.reject_unless_missing("is not a depth of water");
  });
}

Field Terrain::infiltration(std::shared_ptr<const Raster> raster) const {
  const double size = infiltration_unit(*raster);
  require_on_ground(
      field(raster, [size](const Sample& cell) { return cell.value * size >= kLightestRain; }),
      *raster,
      fmt::format(
          "it lets less than {} mm/h soak away anywhere. Check its unit, and state it as in {}",
          kLightestRain, raster->file().stating(R"(unit = "m/s")")));
  return field(std::move(raster), [size](const Sample& cell) {
    if (std::isnan(cell.value)) return 0.0;
    const double rate = cell.value * size;
    if (rate >= kLeastMarkInRates && cell.strip.raster.may_be_mark(cell.value))
      cell.reject_as_mark();
    if (rate >= 0 && rate <= kHeaviestRain) return rate / kRateInMetresPerSecond;
    cell.reject_unless_missing("is not a rate of infiltration in mm/h");
  });
}

Field Terrain::state(std::shared_ptr<const Raster> raster, bool is_signed) const {
  return field(std::move(raster), [is_signed](const Sample& cell) {
    if (std::isnan(cell.value)) return 0.0;
    if (std::isfinite(cell.value) && (is_signed || cell.value >= 0)) return cell.value;
    cell.reject(fmt::format("is no {}", cell.strip.raster.file().variable));
  });
}

Field Terrain::mask(std::shared_ptr<const Raster> raster, std::optional<double> value) const {
  Field mask = field(raster, [value](const Sample& cell) {
    if (value) return static_cast<float>(cell.value) == static_cast<float>(*value);
    if (cell.value < 0)
      cell.reject_unless_missing("is negative, and a mask holds 0 outside and 1 inside");
    if (cell.value > kGreatestInMask && cell.strip.raster.may_be_mark(cell.value))
      cell.reject_as_mark();
    return cell.value > 0;
  });
  require_on_ground(mask, *raster,
                    fmt::format("it has no cell {} where the terrain has ground, so it would do "
                                "nothing. NODATA in the terrain is wall: give the sea a bed.",
                                value ? fmt::format("of {}", *value) : "above 0"));
  if (!value) require_one_value(raster);
  return mask;
}

void Terrain::require_one_value(const std::shared_ptr<const Raster>& mask) const {
  const auto least_times =
      [values = field(mask, [](const Sample& cell) { return cell.value; })](double sign) {
        return [=](const Window& cells) {
          std::vector<float> found(cells.size());
          values(cells, found);
          Finding least;
          for (const float value : found) {
            if (value > 0) least.value = std::min(least.value, sign * value);
          }
          return least;
        };
      };
  const auto check = [file = mask->file()](std::span<const Finding> least) {
    if (least[0].value >= -least[1].value) return;
    refuse(file.path,
           "this mask has several values above 0, from {:.7g} to {:.7g}, as a map of classes has. "
           "Say which of them marks the boundary, as in {}",
           least[0].value, -least[1].value,
           file.stating(fmt::format("value = {:.7g}", -least[1].value)));
  };
  open_->push_back({{least_times(1), least_times(-1)}, check});
}

void Terrain::require_ground_outside(const Field& mask, const Raster& source,
                                     double lake_level) const {
  const auto ground_where = [mask, bed = bed()](auto test) {
    return search_for([=](const Window& cells) {
      std::vector<float> marks(cells.size());
      std::vector<float> heights(cells.size());
      mask(cells, marks);
      bed(cells, heights);
      for (std::size_t cell = 0; cell < cells.size(); ++cell) {
        if (heights[cell] < kWall && test(marks[cell], heights[cell])) return true;
      }
      return false;
    });
  };
  const auto check = [path = source.file().path](std::span<const Finding> found) {
    if (found[0].exists() || !found[1].exists()) return;
    refuse(path,
           "this mask covers all the ground, so every cell would be held at its level, and rivers "
           "and rain would vanish. Mark only the cells where the sea or lake begins.");
  };
  open_->push_back(
      {{ground_where([](float mark, float /*height*/) { return mark == 0; }),
        ground_where([=](float /*mark*/, float height) { return height >= lake_level; })},
       check});
}

// Looks in pieces, so that the usual answer costs one small read.
bool Terrain::has_ground(const Window& window) const {
  constexpr Index kPiece = 256;
  const auto has_any = [](const std::vector<double>& heights) {
    return !std::ranges::all_of(heights, [](double one) { return std::isnan(one); });
  };
  const Areas& fill = raster_->file().fill;
  return std::ranges::any_of(tiles_of(window, kPiece, kPiece), [&](const Window& piece) {
    return has_any(fill.has_word || !fill.boxes.empty() ? heights_(piece) : raster_->sample(piece));
  });
}

std::vector<bool> Terrain::ground(const Window& window) const {
  std::vector<bool> ground;
  for (const double height : heights_(window)) ground.push_back(!std::isnan(height));
  return ground;
}

}  // namespace flood
