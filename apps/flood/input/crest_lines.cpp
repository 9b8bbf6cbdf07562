#include "input/crest_lines.hpp"

#include <polder/input.hpp>

#include "input/classic_netcdf.hpp"
#include "input/line_features.hpp"
#include "input/missing_marks.hpp"
#include "input/named_files.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

constexpr const char* kEllipsoid = "the ellipsoid";

// A marker for missing data would leave a hole in the levee, or a wall that nothing overtops.
double checked_crest(double crest, double unit, const std::string& place) {
  if (!is_height(crest * unit) || (is_customary_mark(crest) && (crest <= -99 || crest >= 999)))
    refuse(place, "{} is no level of a crest. If it marks missing data, fill that in.", crest);
  return crest * unit;
}

// Whether the ground is higher at a point, or else midway to a neighbour that has the same crest.
bool is_buried(const CrestLine& line, std::size_t at, std::size_t neighbour,
               const Terrain& terrain) {
  const auto& [x, y] = line.points;
  const std::size_t other = line.crests[neighbour] == line.crests[at] ? neighbour : at;
  const auto cell = [](double place, Index count) {
    return static_cast<Index>(std::fmin(std::fmax(place, 0), static_cast<double>(count - 1)));
  };
  const Index row = cell(terrain.placement().row((y[at] + y[other]) / 2), terrain.grid().rows());
  const Index column =
      cell(terrain.placement().column((x[at] + x[other]) / 2), terrain.grid().columns());
  return terrain.raster().sample({row, column, row + 1, column + 1})[0] > line.crests[at];
}

bool may_cross(const MapPoints& points, std::size_t one, std::size_t other,
               const Terrain& terrain) {
  const auto overlaps = [](double from, double to, Index count) {
    return std::max(from, to) >= 0 && std::min(from, to) <= static_cast<double>(count);
  };
  const Placement& map = terrain.placement();
  return overlaps(map.row(points.y[one]), map.row(points.y[other]), terrain.grid().rows()) &&
         overlaps(map.column(points.x[one]), map.column(points.x[other]), terrain.grid().columns());
}

// A GIS gives 0 to a new point or an empty field. As in a series, that or a customary mark is a
// crest only if it suits the others. One that would leave a hole must also stand above the ground.
void refuse_marks(const std::vector<CrestLine>& lines, double unit, const Terrain& terrain) {
  const auto is_mark = [&](double crest) { return crest == 0 || is_customary_mark(crest / unit); };
  double least = HUGE_VAL;
  double most = -HUGE_VAL;
  for (const CrestLine& line : lines) {
    for (const double crest : line.crests) {
      if (!is_mark(crest))
        std::tie(least, most) = std::pair(std::min(least, crest), std::max(most, crest));
    }
  }
  for (const CrestLine& line : lines) {
    const auto check = [&](std::size_t at, std::size_t neighbour) {
      const double crest = line.crests[at];
      if (!is_mark(crest) || !may_cross(line.points, at, neighbour, terrain)) return;
      const double margin = crest > 0 ? std::max(most - least, 5.0) : 0.5;
      const bool suits = least > most || (crest >= least - margin && crest <= most + margin);
      if (suits && (crest > 0 || !is_buried(line, at, neighbour, terrain))) return;
      refuse(line.place,
             "the crest of {:g} at its point {} looks like a mark for missing data. Fill that in, "
             "or if it is real, make it {:g}.",
             crest / unit, at + 1, crest / unit + 0.002);
    };
    for (std::size_t end = 1; end < line.crests.size(); ++end) {
      check(end - 1, end);
      check(end, end - 1);
    }
  }
}

// Stretches that were drawn without snapping miss each other by a hair. Their ends may then be
// nearest to two corners of the grid, between which a whole face would stay open.
void join_ends(std::vector<CrestLine>& lines, const Placement& map) {
  const double reach = std::min(0.1 / map.metres_per_unit, map.cell_width / 4);
  std::vector<std::array<double, 3>> ends;
  for (const auto& [points, crests, place] : lines) {
    if (crests.empty()) continue;
    ends.push_back({points.x.front(), points.y.front(), crests.front()});
    ends.push_back({points.x.back(), points.y.back(), crests.back()});
  }
  std::erase_if(ends, [](const auto& end) { return !std::isfinite(end[0] + end[1]); });
  std::ranges::sort(ends);
  const auto corner = [&](const std::array<double, 3>& end) {
    return std::pair(std::floor(map.column(end[0]) + 0.5), std::floor(map.row(end[1]) + 0.5));
  };
  for (std::size_t at = 0; at < ends.size(); ++at) {
    const auto& one = ends[at];
    for (const auto& other : std::span(ends).subspan(at + 1)) {
      if (other[0] - one[0] > reach) break;
      if (std::abs(other[1] - one[1]) <= reach && corner(one) != corner(other))
        lines.push_back({{{one[0], other[0]}, {one[1], other[1]}}, {one[2], other[2]}});
    }
  }
}

CrestLine line_in_scenario(const Section& section) {
  CrestLine line;
  for (const auto& [x, y] : section.points("points")) {
    line.points.x.push_back(x);
    line.points.y.push_back(y);
  }
  const std::size_t count = line.points.x.size();
  if (is_gate(section)) return {line.points, std::vector(count, kGreatestHeight)};
  for (const double crest : section.numbers("crest"))
    line.crests.push_back(checked_crest(crest, 1, section.place("crest")));
  if (line.crests.size() == 1) line.crests.resize(count, line.crests[0]);
  if (line.crests.size() != count)
    refuse(section.place("crest"), "give one crest, or one for each of the {} points", count);
  return line;
}

class LayerReader {
 public:
  LayerReader(const Section& section, const Terrain& terrain, Fingerprint& fingerprint)
      : section_(section), terrain_(terrain), fingerprint_(fingerprint), file_(line_file(section)) {
    refuse_if_cut_short(file_.path);
    const GdalErrors errors;
    dataset_.reset(GDALDataset::Open(file_.path.c_str(), GDAL_OF_VECTOR | GDAL_OF_VERBOSE_ERROR));
    if (!dataset_) {
      refuse(file_.path, "cannot read lines from this. Save them as a GeoPackage. GDAL says: {}",
             errors.first());
    }
    declare_files_of(*dataset_);
    layer_ = choose_layer();
    if (!file_.crs.empty()) {
      crs_ = parse_crs(file_.crs, section.place("file"));
    } else if (const OGRSpatialReference* own = layer_->GetSpatialRef(); own && fits(*own)) {
      crs_ = *own;
    }
    if (section.has_text("crest")) field_ = choose_field();
    features_ = read_features(*dataset_, *layer_, field_);
    unit_ = file_.unit ? *file_.unit : gives_crests() ? unit_of_crests() : 1;
    if (fingerprint.is_of_0_4()) note_misreadings();
  }

  std::vector<CrestLine> read(std::vector<Requirement>& requirements) const {
    std::vector<CrestLine> lines;
    for (std::size_t at = 0; at < features_.shapes.size(); ++at)
      add_lines(features_.table.rows[at], features_.shapes[at].get(), lines);
    const auto is_flat = [](const CrestLine& line) {
      return std::ranges::count(line.crests, 0) == std::ssize(line.crests);
    };
    if (!section_.has("crest") && std::ranges::any_of(lines, is_flat))
      refuse(file_.path, "a line in it has no heights. {}", remedy_for_crest());
    move_to_terrain(lines);
    if (gives_crests()) {
      const auto search = [all = std::make_shared<const std::vector<CrestLine>>(lines),
                           unit = unit_, terrain = terrain_](const Window& cells) {
        if (cells.contains(0, 0)) refuse_marks(*all, unit, terrain);
        return Finding();
      };
      const auto check = [theirs = other_datum(), file = file_,
                          remedy = remedy_for_crest()](std::span<const Finding>) {
        if (theirs.empty()) return;
        refuse(file.path,
               "its heights count from {}, and the terrain's are not known to. {} If both have one "
               "datum all the same, state the lines' map alone, as in {}",
               theirs, remedy, file.stating(R"(crs = "EPSG:CODE")"));
      };
      requirements.push_back({{search}, check});
    }
    return lines;
  }

 private:
  bool gives_crests() const { return field_ || !section_.has("crest"); }

  // Of the points' heights, if the file names one that is not the terrain's. GDAL calls the heights
  // of any GeoJSON ellipsoidal, whatever its author meant.
  std::string other_datum() const {
    if (section_.has("crest") || !file_.crs.empty()) return "";
    const auto datum_of = [](const OGRSpatialReference& crs) -> std::string {
      if (const char* name = crs.IsVertical() ? crs.GetAttrValue("VERT_DATUM") : nullptr)
        return name;
      return !crs.IsEmpty() && crs.GetAxesCount() == 3 ? kEllipsoid : "";
    };
    const std::string theirs = datum_of(crs_);
    const std::string ours = datum_of(terrain_.raster().band().crs);
    const bool is_geojson = std::string_view(dataset_->GetDriverName()).starts_with("GeoJSON");
    const bool is_said = theirs == kEllipsoid ? !is_geojson : !ours.empty();
    return is_said && theirs != ours ? theirs : "";
  }

  // 0.4.0 took a number for metres, and a table's rows as GDAL finds them.
  void note_misreadings() const {
    if (!gives_crests() && unit_ != 1) fingerprint_.note_misreading("unit", file_.as_written);
    auto missed =
        std::ranges::count_if(features_.shapes, [](const auto& shape) { return !!shape; });
    const GdalErrors silenced;
    for (const auto& feature : *layer_) missed -= feature->GetGeometryRef() != nullptr ? 1 : 0;
    if (missed > 0) fingerprint_.note_misreading("rows", file_.as_written);
  }

  OGRLayer* choose_layer() const {
    std::vector<std::string> names;
    for (OGRLayer* layer : dataset_->GetLayers()) {
      if (layer->GetGeomType() != wkbNone) names.emplace_back(layer->GetName());
    }
    if (names.empty()) {
      refuse(file_.path,
             "it has no lines. A table must have them in a column named WKT, with its labels in "
             "the first row.");
    }
    const std::string& wanted =
        file_.variable.empty() && names.size() == 1 ? names[0] : file_.variable;
    if (std::ranges::count(names, wanted) > 0) return dataset_->GetLayerByName(wanted.c_str());
    refuse(section_.place("file"), "the layers of {} are {}. Choose one, as in {}",
           file_.as_written, fmt::join(names, ", "),
           file_.stating(fmt::format("layer = {:?}", names[0])));
  }

  // GDAL takes any GeoJSON that names no coordinate system to be in degrees.
  bool fits(const OGRSpatialReference& crs) const {
    OGREnvelope bounds;
    return !crs.IsGeographic() || layer_->GetExtent(&bounds) != OGRERR_NONE ||
           (std::max(-bounds.MinX, bounds.MaxX) <= 360 &&
            std::max(-bounds.MinY, bounds.MaxY) <= 90);
  }

  std::string remedy_for_crest() const {
    const OGRFeatureDefn& fields = *layer_->GetLayerDefn();
    std::vector<std::string> names(fields.GetFieldCount());
    for (int field = 0; std::string & name : names)
      name = fields.GetFieldDefn(field++)->GetNameRef();
    return fmt::format(
        "Give crest as a level in metres{}.",
        names.empty() ? "" : fmt::format(", or as one of the fields {:?}", fmt::join(names, ", ")));
  }

  int choose_field() const {
    const int field = layer_->GetLayerDefn()->GetFieldIndex(section_.text("crest").c_str());
    if (field >= 0) return field;
    refuse(section_.place("crest"), "{} has no field {:?}. {}", file_.as_written,
           section_.text("crest"), remedy_for_crest());
  }

  // The first unit but the metre that the layer or the terrain has for anything, if any.
  std::string other_unit() const {
    const Table& table = features_.table;
    static const std::regex of_units("unit|uom|einheit|eenheid", std::regex::icase);
    for (std::size_t column = 0; column < table.headers[0].cells.size(); ++column) {
      if (!table.has_label(column, of_units)) continue;
      for (std::set<std::string> seen; const Row& row : table.rows) {
        const std::string& cell = row.cell(column);
        if (seen.insert(cell).second && unit_size(cell, kHeights).value_or(1) != 1) return cell;
      }
    }
    for (const double size :
         {crs_.IsVertical() ? crs_.GetTargetLinearUnits("VERT_CS") : 1,
          crs_.IsProjected() ? crs_.GetLinearUnits() : 1,
          terrain_.raster().heights().unit.value_or(1), terrain_.placement().metres_per_unit}) {
      if (size != 1) return same_size(size, 0.3048) ? "ft" : "m";
    }
    return "";
  }

  // As for a series, metres are assumed only under a plain name, since any word could be a unit.
  double unit_of_crests() const {
    if (!field_ && crs_.IsVertical()) return crs_.GetTargetLinearUnits("VERT_CS");
    static const std::regex of_levees(
        "crest|crown|top|elev(ation)?|level|levee|dike|dyke|wall|weir|kruin|hoogte|cota|cote",
        std::regex::icase);
    const std::string name = field_ ? section_.text("crest").substr(0, 200) : "";
    const std::vector<std::string> words = words_of(name);
    const std::vector<Mention> named = units_in(name, kHeights);
    for (auto word = words.begin(); named.size() == 1 && word != words.end(); ++word) {
      if (unit_size(fmt::to_string(fmt::join(word, words.end(), " ")), kHeights) == 1.0 &&
          named[0].size == 1)
        return 1;
    }
    const std::string rest = std::regex_replace(name, of_levees, " ");
    std::string example = other_unit();
    if (example.empty() && is_plain(rest, Subject::kLevel)) return 1;
    static const std::regex glued(R"((ft|feet|cm|mm)?([\d_]|$))", std::regex::icase);
    for (const Mention& unit : units_in(std::regex_replace(rest, glued, " $1 "), kHeights))
      example = lower_case(unit.text);
    refuse(section_.place("file"),
           "the crests in {} may not be in metres. State their unit, as in {}", file_.as_written,
           file_.stating(fmt::format("unit = {:?}", example.empty() ? "m" : example)));
  }

  // Unless the points' heights are to give it.
  std::optional<double> crest_of(const Row& row) const {
    if (!section_.has("crest")) {
      const auto is_relative = [](const std::string& cell) {
        return cell.starts_with("relativeTo");
      };
      if (std::ranges::none_of(row.cells, is_relative)) return std::nullopt;  // KML's altitudeMode
      refuse(row.place, "its heights count from the ground. {}", remedy_for_crest());
    }
    if (!field_) return section_.number("crest");
    if (const auto number = parse_number(row.cell(*field_))) return number;
    refuse(row.place, R"(its {} is "{:.60}". Give it a plain number, such as 4.5)",
           section_.text("crest"), row.cell(*field_));
  }

  // A polygon is a ring of levees.
  void add_lines(const Row& row, const OGRGeometry* drawn, std::vector<CrestLine>& lines) const {
    const std::string& place = row.place;
    if (!drawn && std::ranges::all_of(row.cells, &std::string::empty)) return;
    const OGRGeometryUniquePtr shape(
        drawn ? OGRGeometryFactory::forceToMultiLineString(drawn->clone()) : nullptr);
    if (!shape || wkbFlatten(shape->getGeometryType()) != wkbMultiLineString) {
      refuse(place, "{}. Draw it as a line or a polygon, or delete it.",
             shape ? fmt::format("it is a {}", lower_case(shape->getGeometryName()))
                   : "it has no shape that GDAL can read");
    }
    const std::optional<double> crest = crest_of(row);
    for (const OGRLineString* part : *shape->toMultiLineString()) {
      CrestLine& line = lines.emplace_back(CrestLine{.place = place});
      for (const OGRPoint& point : *part) {
        line.points.x.push_back(point.getX());
        line.points.y.push_back(point.getY());
        line.crests.push_back(checked_crest(crest.value_or(point.getZ()), unit_, place));
      }
    }
  }

  // All at once, since PROJ takes long to begin. What it gives is rounded, and compared between
  // machines.
  void move_to_terrain(std::vector<CrestLine>& lines) const {
    const Placement& map = terrain_.placement();
    double parts = 16;  // of the map's unit
    while (parts < 16 * map.metres_per_unit) parts *= 2;
    while (parts * map.cell_width < 4 && !fingerprint_.is_of_0_4()) parts *= 2;
    const OGRSpatialReference theirs = on_globe(crs_);
    const OGRSpatialReference ours = crs_of(terrain_, theirs, file_.path);
    if (ours.IsEmpty() || theirs.IsEmpty() || ours.IsSame(&theirs)) return;
    if (map.metres_per_unit > 1) fingerprint_.note_misreading("place", file_.as_written);
    MapPoints all;
    for (const CrestLine& line : lines) {
      std::ranges::copy(line.points.x, std::back_inserter(all.x));
      std::ranges::copy(line.points.y, std::back_inserter(all.y));
    }
    if (const auto failure = reproject(all, theirs, ours)) {
      refuse(file_.path,
             "its lines have no place on the terrain's map: {}. If they are not in {}, state {}",
             *failure, theirs.GetName(), file_.stating(R"(crs = "EPSG:CODE")"));
    }
    for (const auto axis : {&MapPoints::x, &MapPoints::y}) {
      auto next = (all.*axis).begin();
      for (CrestLine& line : lines) {
        for (double& value : line.points.*axis) value = std::round(*next++ * parts) / parts + 0.0;
      }
    }
  }

  const Section& section_;
  const Terrain& terrain_;
  Fingerprint& fingerprint_;
  RasterFile file_;
  GDALDatasetUniquePtr dataset_;
  OGRLayer* layer_;
  OGRSpatialReference crs_;
  std::optional<int> field_;  // that holds the crests
  LineFeatures features_;
  double unit_ = 1;
};

}  // namespace

std::vector<CrestLine> crest_lines(const Section& section, const Terrain& terrain,
                                   Fingerprint& fingerprint,
                                   std::vector<Requirement>& requirements) {
  section.require_at_most_one("points", "file");
  if (!section.has("file")) return {line_in_scenario(section)};
  std::vector<CrestLine> lines = LayerReader(section, terrain, fingerprint).read(requirements);
  for (const CrestLine& line : lines) {
    for (const auto* values : {&line.points.x, &line.points.y, &line.crests})
      fingerprint.add(*values);
  }
  join_ends(lines, terrain.placement());
  return lines;
}

}  // namespace flood
