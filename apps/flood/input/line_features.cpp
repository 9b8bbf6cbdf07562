#include "input/line_features.hpp"

#include <filesystem>
#include <fstream>

#include "input/gdal.hpp"
#include "input/refuse.hpp"
#include "input/series_checks.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

// GDAL stops at the end of the shorter of a shapefile's shapes and its table.
void refuse_unequal_parts(GDALDataset& dataset, OGRLayer& layer) {
  const CPLStringList files(dataset.GetFileList());
  std::optional<std::uintmax_t> shapes;
  std::optional<std::uint32_t> rows;
  for (int index = 0; index < files.size(); ++index) {
    const std::filesystem::path file = files[index];
    if (file.stem() != layer.GetName() || !std::filesystem::is_regular_file(file)) continue;
    const std::string ending = lower_case(file.extension().string());
    if (ending == ".shx") shapes = (std::filesystem::file_size(file) - 100) / 8;
    if (ending == ".dbf")
      std::ifstream(file).seekg(4).read(reinterpret_cast<char*>(&rows.emplace()), 4);
  }
  if (!shapes || !rows || *shapes == *rows) return;
  refuse(dataset.GetDescription(),
         "it has {} shapes, but its .dbf has {} rows. Copy all its files again, from one version.",
         *shapes, *rows);
}

// GDAL joins rows at any quote, such as an inch mark, and drops cells that have no label.
void read_text(const std::string& path, OGRLayer& layer, LineFeatures& features) {
  Table& table = features.table;
  const std::vector<TextLine> lines = read_lines(path);
  if (lines.empty()) refuse(path, "the file is empty");
  const auto labels_by = [&](char separator) { return cells_in(lines[0].text, separator); };
  const auto is_of_shapes = [&](const std::string& label) {
    return lower_case(label) == "wkt" || lower_case(label).starts_with("_wkt") ||
           "geom_" + label == layer.GetGeometryColumn();
  };
  table.separator = std::ranges::max(std::string_view(",;\t "), {}, [&](char separator) {
    return std::ranges::any_of(labels_by(separator), is_of_shapes);
  });
  table.headers = {{lines[0].place, labels_by(table.separator)}};
  const std::vector<std::string>& labels = table.headers[0].cells;
  const std::size_t column = std::ranges::find_if(labels, is_of_shapes) - labels.begin();
  for (const TextLine& record : records_of(std::span(lines).subspan(1), table.separator)) {
    const Row& row =
        table.rows.emplace_back(Row{record.place, cells_in(record.text, table.separator)});
    OGRGeometry* shape = nullptr;
    OGRGeometryFactory::createFromWkt(row.cell(column).c_str(), nullptr, &shape);
    features.shapes.emplace_back(shape);
    static const std::regex other_row(R"(\n[^\n]{0,200}(LINESTRING|POLYGON) ?Z?M? ?\()",
                                      std::regex::icase);
    const std::size_t own = record.text.find(row.cell(column).substr(0, 7));
    if (shape && own != std::string::npos &&
        std::regex_search(record.text.c_str() + own, other_row))
      refuse(row.place,
             "a quote in this row does not close before the next. Close it, or take it out.");
  }
}

void read_layer(const std::string& path, OGRLayer& layer, LineFeatures& features) {
  const GdalErrors errors;
  Row& header = features.table.headers.emplace_back(Row{path, {}});
  for (int field = 0; field < layer.GetLayerDefn()->GetFieldCount(); ++field)
    header.cells.emplace_back(layer.GetLayerDefn()->GetFieldDefn(field)->GetNameRef());
  for (const auto& feature : layer) {
    Row& row = features.table.rows.emplace_back(
        Row{fmt::format("{}, feature {}", path, feature->GetFID()), {}});
    for (const auto& field : *feature) row.cells.emplace_back(trimmed(field.GetAsString(), " \t"));
    features.shapes.emplace_back(feature->StealGeometry());
  }
  if (!errors.first().empty()) refuse(path, "it is damaged: {}", errors.first());
}

}  // namespace

LineFeatures read_features(GDALDataset& dataset, OGRLayer& layer, std::optional<int> field) {
  const std::string path = dataset.GetDescription();
  const std::string driver = dataset.GetDriverName();
  if (driver == "ESRI Shapefile") refuse_unequal_parts(dataset, layer);
  const bool is_text = driver == "CSV" && std::filesystem::is_regular_file(path);
  LineFeatures features;
  (is_text ? read_text : read_layer)(path, layer, features);
  if (!field || features.table.rows.empty()) return features;
  const auto column = static_cast<std::size_t>(*field);
  if (is_text) refuse_stray_cells(features.table, column, true, kCrest);
  // A GIS writes decimal points also between semicolons.
  features.table.separator = '\t';
  if (is_text || layer.GetLayerDefn()->GetFieldDefn(*field)->GetType() == OFTString)
    refuse_thousands(features.table, {column});
  return features;
}

}  // namespace flood
