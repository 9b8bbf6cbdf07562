#include "input/named_files.hpp"

#include <cmath>
#include <regex>

#include "input/classic_netcdf.hpp"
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
    return section.table(key, {"file", "variable", "nodata", "crs", "unit", "positive", "map_unit",
                               "fill", "walls"});
  }
  if (holds != Raster::Holds::kNumbers) {
    return section.table(key, {"file", "variable", "nodata", "crs", "unit"});
  }
  if (key == "mask") return section.table(key, {"file", "variable", "nodata", "crs", "value"});
  return section.table(key, {"file", "variable", "nodata", "crs"});
}

// What may be stated of any raster.
RasterFile stated_raster(const Section& stated, std::string_view key, bool may_be_gone = false) {
  RasterFile file{.path = may_be_gone ? stated.location("file") : stated.path("file"),
                  .key = std::string(key),
                  .as_written = stated.text("file"),
                  .statements = stated.as_text(),
                  .variable = text_or(stated, "variable"),
                  .crs = text_or(stated, "crs")};
  if (stated.has("nodata")) file.nodata = stated.numbers("nodata");
  file.member = stated.has_number("member") ? fmt::to_string(stated.number("member"))
                                            : text_or(stated, "member");
  file.time_unit = text_or(stated, "time_unit");
  return file;
}

}  // namespace

RasterFile raster_file(const Section& section, std::string_view key, Raster::Holds holds) {
  if (!section.has_table(key)) return {section.path(key), std::string(key), section.text(key)};
  const Section stated = statements(section, key, holds);
  RasterFile file = stated_raster(stated, key);
  file.map_unit = unit(stated, "map_unit", kDistances);
  file.unit = unit(stated, "unit", holds == Raster::Holds::kRates ? kRainRates : kHeights);
  if (stated.has("positive")) file.downwards = stated.choice("positive", {"up", "down"}) == 1;
  if (stated.has("fill")) file.fill.has_word = stated.boxes("fill", "seams", file.fill.boxes);
  if (stated.has("walls")) file.walls.has_word = stated.boxes("walls", "all", file.walls.boxes);
  return file;
}

std::optional<double> mask_value(const Section& section) {
  if (!section.has_table("mask")) return std::nullopt;
  const Section stated = statements(section, "mask", Raster::Holds::kNumbers);
  return stated.has("value") ? std::optional(stated.number("value")) : std::nullopt;
}

std::optional<Instant> start_of(const Section& scenario) {
  if (!scenario.has("start")) return std::nullopt;
  return date_at(scenario, "start", scenario);
}

Instant date_at(const Section& section, std::string_view key, const Section& scenario) {
  return DateReader(text_or(scenario, "time_zone"), "")
      .read(section.date(key), "", section.place(key));
}

SeriesFile series_file(const Section& section, const Quantity& quantity, const Section& scenario,
                       bool may_be_gone) {
  SeriesFile file{.start = start_of(scenario),
                  .time_zone = text_or(scenario, "time_zone"),
                  .key = quantity.key};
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
  file.statements = stated.as_text();
  // Here and for grids, the forecast then follows newer versions of the file. It is off because the
  // result depends on when they come. Turn it on for a feed (journal/daily-cycle.md).
  file.is_live = stated.flag("live", false);
  locate(stated, "file");
  file.unit = unit(stated, "unit", quantity.measure);
  file.time_unit = unit(stated, "time_unit", kTimes);
  file.time_zone = text_or(stated, "time_zone", file.time_zone);
  file.has_own_zone = stated.has("time_zone");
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

// Other formats of grids count too, so that their refusal says what is wrong.
bool names_grids(const Section& section, std::string_view key) {
  static const std::regex endings(R"(\.(zarr|nc\d?|(net)?cdf|tiff?|gri?b2?|h(df)?5))",
                                  std::regex::icase);
  const std::filesystem::path path = section.named_file(key);
  std::error_code error;
  return std::filesystem::is_directory(path, error) ||
         std::regex_match(path.extension().string(), endings) || begins_as_netcdf(path);
}

RainFile rain_file(const Section& section, const Section& scenario) {
  if (!section.has_table("rate")) {
    return {.raster = raster_file(section, "rate", Raster::Holds::kRates),
            .start = start_of(scenario),
            .adjustment = Adjustment::of(section)};
  }
  const Section stated =
      section.table("rate", {"file", "variable", "nodata", "crs", "unit", "period", "gaps",
                             "spacing", "live", "member", "time_unit"});
  const bool is_live = stated.flag("live", false);
  RainFile file{stated_raster(stated, "rate", is_live), start_of(scenario),
                text_or(stated, "unit")};
  if (stated.has("period")) {
    file.period = static_cast<RainFile::Period>(
        stated.choice("period", {"before", "after", "running total"}));
  }
  file.is_live = is_live;
  file.adjustment = Adjustment::of(section);
  file.gaps_are_dry = stated.has("gaps") && stated.choice("gaps", {"refuse", "dry"}) == 1;
  if (stated.has("spacing")) file.is_uneven = stated.choice("spacing", {"even", "uneven"}) == 1;
  return file;
}

AirFile air_file(const Section& section, std::string_view key) {
  if (!section.has_table(key)) return {raster_file(section, key, Raster::Holds::kNumbers)};
  const Section stated = section.table(key, {"file", "variable", "crs", "unit", "member", "live",
                                             "time_unit", "spacing", "standard_name", "height"});
  const bool is_live = stated.flag("live", false);
  return {.raster = stated_raster(stated, key, is_live),
          .unit = text_or(stated, "unit"),
          .is_live = is_live,
          .is_uneven = stated.has("spacing") && stated.choice("spacing", {"even", "uneven"}) == 1,
          .standard_name = text_or(stated, "standard_name"),
          .height = stated.has("height") ? std::optional(stated.number("height")) : std::nullopt};
}

RasterFile line_file(const Section& section) {
  if (!section.has_table("file")) return raster_file(section, "file", Raster::Holds::kHeights);
  const Section stated = section.table("file", {"file", "layer", "crs", "unit"});
  RasterFile file = stated_raster(stated, "file");
  file.variable = text_or(stated, "layer");
  file.unit = unit(stated, "unit", kHeights);
  return file;
}

}  // namespace flood
