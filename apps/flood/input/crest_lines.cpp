#include "input/crest_lines.hpp"

#include <ogrsf_frmts.h>

#include <polder/input.hpp>

#include "input/missing_marks.hpp"
#include "input/named_files.hpp"
#include "input/refuse.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

// A marker for missing data would leave a hole in the levee, or a wall that nothing overtops.
double checked_crest(double crest, double unit, const std::string& place) {
  if (!is_height(crest * unit) || (is_customary_mark(crest) && (crest <= -99 || crest >= 999)))
    refuse(place, "{} is no level of a crest. If it marks missing data, fill that in.", crest);
  return crest * unit;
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
  LayerReader(const Section& section, const Terrain& terrain)
      : section_(section), terrain_(terrain), file_(line_file(section)) {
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
    if (field_ || !section.has("crest")) unit_ = unit_of_crests();
  }

  std::vector<CrestLine> read() const {
    std::vector<CrestLine> lines;
    const GdalErrors errors;
    for (const auto& feature : *layer_) add_lines(*feature, lines);
    if (!errors.first().empty()) refuse(file_.path, "it is damaged: {}", errors.first());
    const auto is_flat = [](const CrestLine& line) {
      return std::ranges::count(line.crests, 0) == std::ssize(line.crests);
    };
    if (!section_.has("crest") && std::ranges::any_of(lines, is_flat))
      refuse(file_.path, "a line in it has no heights. {}", remedy_for_crest());
    move_to_terrain(lines);
    return lines;
  }

 private:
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

  double unit_of_crests() const {
    if (file_.unit) return *file_.unit;
    if (!field_ && crs_.IsVertical()) return crs_.GetTargetLinearUnits("VERT_CS");
    const auto is_metric = [](const OGRSpatialReference& crs) {
      return !crs.IsProjected() || crs.GetLinearUnits() == 1;
    };
    const auto named = units_in(field_ ? section_.text("crest") : "", kHeights);
    if (is_metric(crs_) && is_metric(crs_of(terrain_, on_globe(crs_), file_.path)) &&
        std::ranges::count(named, 1, &Mention::size) == std::ssize(named))
      return 1;
    refuse(section_.place("file"),
           "the crests in {} may not be in metres. State their unit, as in {}", file_.as_written,
           file_.stating(fmt::format("unit = {:?}", named.empty() ? "ft" : named.back().text)));
  }

  // Unless the points' heights are to give it.
  std::optional<double> crest_of(const OGRFeature& feature, const std::string& place) const {
    if (!section_.has("crest")) return std::nullopt;
    if (!field_) return section_.number("crest");
    const std::string text = feature.GetFieldAsString(*field_);
    if (const auto number = parse_number(trimmed(text, " \t"))) return number;
    refuse(place, R"(its {} is "{:.60}". Give it a plain number, such as 4.5)",
           section_.text("crest"), text);
  }

  // A polygon is a ring of levees.
  void add_lines(OGRFeature& feature, std::vector<CrestLine>& lines) const {
    const std::string place = fmt::format("{}, feature {}", file_.path, feature.GetFID());
    const OGRGeometryUniquePtr shape(
        OGRGeometryFactory::forceToMultiLineString(feature.StealGeometry()));
    bool has_values = false;
    for (const auto& field : feature) has_values |= !trimmed(field.GetAsString(), " \t").empty();
    if (!shape && !has_values) return;
    if (!shape || wkbFlatten(shape->getGeometryType()) != wkbMultiLineString) {
      refuse(place, "{}. Draw it as a line or a polygon, or delete it.",
             shape ? fmt::format("it is a {}", lower_case(shape->getGeometryName()))
                   : "it has no shape that GDAL can read");
    }
    const std::optional<double> crest = crest_of(feature, place);
    for (const OGRLineString* part : *shape->toMultiLineString()) {
      CrestLine& line = lines.emplace_back();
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
    constexpr double kPartsOfUnit = 16;
    const OGRSpatialReference theirs = on_globe(crs_);
    const OGRSpatialReference ours = crs_of(terrain_, theirs, file_.path);
    if (ours.IsEmpty() || theirs.IsEmpty() || ours.IsSame(&theirs)) return;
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
        for (double& value : line.points.*axis)
          value = std::round(*next++ * kPartsOfUnit) / kPartsOfUnit + 0.0;
      }
    }
  }

  const Section& section_;
  const Terrain& terrain_;
  RasterFile file_;
  GDALDatasetUniquePtr dataset_;
  OGRLayer* layer_;
  OGRSpatialReference crs_;
  std::optional<int> field_;  // that holds the crests
  double unit_ = 1;
};

}  // namespace

std::vector<CrestLine> crest_lines(const Section& section, const Terrain& terrain,
                                   Fingerprint& fingerprint) {
  section.require_at_most_one("points", "file");
  if (!section.has("file")) return {line_in_scenario(section)};
  std::vector<CrestLine> lines = LayerReader(section, terrain).read();
  for (const CrestLine& line : lines) {
    for (const auto* values : {&line.points.x, &line.points.y, &line.crests})
      fingerprint.add(*values);
  }
  return lines;
}

}  // namespace flood
