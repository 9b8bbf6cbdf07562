#include "input/named_files.hpp"

#include <cmath>

#include "input/refuse.hpp"

namespace flood {
namespace {

std::string text_or(const Section& section, std::string_view key,
                    const std::string& otherwise = "") {
  return section.has(key) ? section.text(key) : otherwise;
}

std::optional<double> unit(const Section& section, std::string_view key, const Measure& measure) {
  if (!section.has(key)) return std::nullopt;
  const auto size = unit_size(section.text(key), measure);
  if (!size) {
    refuse(section.place(key), "\"{}\" is no known unit that converts to {}", section.text(key),
           measure.unit);
  }
  return size;
}

Section statements(const Section& section, std::string_view key, Raster::Holds holds) {
  if (holds == Raster::Holds::kHeights) {
    return section.table(key,
                         {"file", "variable", "nodata", "crs", "unit", "positive", "map_unit"});
  }
  if (holds != Raster::Holds::kNumbers) {
    return section.table(key, {"file", "variable", "nodata", "crs", "unit"});
  }
  return section.table(key, {"file", "variable", "nodata", "crs"});
}

}  // namespace

RasterFile raster_file(const Section& section, std::string_view key, Raster::Holds holds) {
  if (!section.has_table(key)) return {section.path(key), std::string(key), section.text(key)};
  const Section stated = statements(section, key, holds);
  RasterFile file{
      .path = stated.path("file"),
      .key = std::string(key),
      .as_written = stated.text("file"),
      .statements = stated.as_text(),
      .variable = text_or(stated, "variable"),
      .crs = text_or(stated, "crs"),
      .map_unit = unit(stated, "map_unit", kDistances),
      .unit = unit(stated, "unit", holds == Raster::Holds::kRates ? kRainRates : kHeights)};
  if (stated.has("nodata")) file.nodata = stated.numbers("nodata");
  if (stated.has("positive")) {
    file.downwards = stated.text("positive") == "down";
    if (!*file.downwards && stated.text("positive") != "up") {
      refuse(stated.place("positive"), R"(positive must be "up" or "down")");
    }
  }
  return file;
}

std::optional<Instant> start_of(const Section& scenario) {
  if (!scenario.has("start")) return std::nullopt;
  return DateReader(text_or(scenario, "time_zone"), "")
      .read(scenario.date("start"), "", scenario.place("start"));
}

SeriesFile series_file(const Section& section, const Quantity& quantity, const Section& scenario,
                       bool may_be_gone) {
  SeriesFile file{.start = start_of(scenario), .time_zone = text_or(scenario, "time_zone")};
  const auto locate = [&](const Section& in, std::string_view key) {
    file.as_written = in.text(key);
    file.path = may_be_gone || file.is_live ? in.location(key) : in.path(key);
  };
  if (!section.has_table(quantity.key)) {
    locate(section, quantity.key);
    return file;
  }
  const Section stated = section.table(
      quantity.key, {"file", "column", "unit", "time_unit", "time_zone", "date_format", "live"});
  file.is_live = stated.has("live") && stated.flag("live");
  locate(stated, "file");
  file.unit = unit(stated, "unit", quantity.measure);
  file.time_unit = unit(stated, "time_unit", kTimes);
  file.time_zone = text_or(stated, "time_zone", file.time_zone);
  file.date_format = text_or(stated, "date_format");
  if (stated.has_text("column")) {
    file.column = stated.text("column");
  } else if (stated.has("column")) {
    const double column = stated.positive("column");
    if (column != std::floor(column) || column > 1e6) {
      refuse(stated.place("column"),
             "column must be a label in quotes, or a number counted from 1");
    }
    file.column = static_cast<std::size_t>(column);
  }
  return file;
}

}  // namespace flood
