#include "input/heights.hpp"

#include <fstream>
#include <regex>

#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

std::string attribute(GDALDataset& dataset, const char* name) {
  const char* text = dataset.GetRasterBand(1)->GetMetadataItem(name);
  if (text == nullptr) text = dataset.GetMetadataItem(name);
  return text != nullptr ? text : "";
}

// Old ArcInfo files have a line such as "Zunits FEET", which GDAL passes over.
std::string unit_in_prj(GDALDataset& dataset) {
  std::ifstream prj(CPLResetExtension(dataset.GetDescription(), "prj"));
  std::string word;
  while (prj >> word && lower_case(word) != "zunits") continue;
  return prj >> word && lower_case(word) != "no" ? word : "";
}

std::optional<double> declared_unit(GDALDataset& dataset, const OGRSpatialReference& crs,
                                    const RasterFile& file, std::vector<std::string> units) {
  const std::string remedy = "State the unit of its values, as in " + file.stating(R"(unit = "m")");
  std::optional<double> size;
  const char* name = "";
  if (crs.IsVertical()) size = crs.GetTargetLinearUnits("VERT_CS", &name);
  std::string named = name;
  units.push_back(attribute(dataset, "unit"));
  // Outside CF, these only fill the place.
  std::erase_if(units, [](const std::string& text) {
    return text == "1" || text == "-" || lower_case(text) == "none";
  });
  units.insert(units.end(), {dataset.GetRasterBand(1)->GetUnitType(), attribute(dataset, "units"),
                             unit_in_prj(dataset)});
  for (const std::string& text : units) {
    if (text.empty() || lower_case(text) == "unknown") continue;
    const auto other = unit_size(text, kHeights);
    if (!other)
      refuse(file.path, "its unit \"{:.60}\" is no known unit of height. {}", text, remedy);
    if (size && !same_size(*size, *other)) {
      refuse(file.path, R"(it gives its values both in "{}" and in "{}". {})", named, text, remedy);
    }
    if (!size) std::tie(size, named) = std::pair(other, text);
  }
  if (size) return size;
  // "2 m DEM" and "10 ft grid" name the cells.
  static const std::regex amount(R"(\d[\d.]*[ -]?[A-Za-z]+)");
  for (const std::string& title :
       {attribute(dataset, "long_name"), std::string(dataset.GetRasterBand(1)->GetDescription())}) {
    for (const Mention& mention :
         units_in(std::regex_replace(title.substr(0, 200), amount, " "), kHeights)) {
      if (mention.size == 1) continue;
      refuse(file.path, R"(its values are called "{:.60}". State their unit, as in {})", title,
             file.stating(fmt::format("unit = {:?}", mention.text)));
    }
  }
  return size;
}

bool counts_downwards(GDALDataset& dataset, const OGRSpatialReference& crs,
                      const RasterFile& file) {
  const std::string positive = lower_case(attribute(dataset, "positive"));
  if (positive == "down" || positive == "up") return positive == "down";
  if (crs.IsVertical()) {
    OGRAxisOrientation direction = OAO_Up;
    crs.GetAxis(nullptr, crs.GetAxesCount() - 1, &direction);
    return direction == OAO_Down;
  }
  // Grids of "depth" come with either sign.
  for (const std::string& name :
       {attribute(dataset, "standard_name"), attribute(dataset, "long_name"),
        attribute(dataset, "NETCDF_VARNAME"),
        std::string(dataset.GetRasterBand(1)->GetDescription())}) {
    if (name.starts_with("sea_floor_depth")) return true;
    if (lower_case(name).find("depth") == std::string::npos) continue;
    refuse(file.path,
           R"(its values are called "{:.60}". State whether they count "down" or "up", as in {})",
           name, file.stating(R"(positive = "down")"));
  }
  return false;
}

}  // namespace

std::string Heights::statement() const {
  const double size = unit.value_or(1);
  const std::string name = size == 1 ? "m" : fmt::format("{:.10g} m", size);
  return fmt::format(R"(unit = "{}"{})", name, downwards ? R"(, positive = "down")" : "");
}

Heights heights_of(GDALDataset& dataset, const OGRSpatialReference& crs, const RasterFile& file,
                   const std::vector<std::string>& hidden_units) {
  return {file.unit ? file.unit : declared_unit(dataset, crs, file, hidden_units),
          file.downwards ? *file.downwards : counts_downwards(dataset, crs, file)};
}

}  // namespace flood
