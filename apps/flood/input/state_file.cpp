#include "input/state_file.hpp"

#include <bit>
#include <cmath>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <sstream>

#include "input/moved_ground.hpp"
#include "input/node_text.hpp"
#include "input/refuse.hpp"
#include "input/section.hpp"
#include "input/terrain.hpp"

namespace flood {
namespace {

using Json = nlohmann::json;

constexpr int kFormat = 2;
constexpr int kFormatWithoutVelocities = 1;  // of the releases up to 0.3.0
constexpr const char* kKey = "initial_state";

// A job keeps a copy only of a small file, and needs the attributes whenever a worker starts. So a
// long memory of structures has a file of its own, which the attribute names.
constexpr std::size_t kLongestAttribute = 1 << 20;
constexpr const char* kStructuresFile = "structures.json";

// JSON has no wider integers.
using Halves = std::array<std::int64_t, 2>;

// Calls `visit(name, volume)` for each of the totals.
void for_each_total(auto& totals, const auto& visit) {
  visit("initial", totals.initial);
  visit("stored", totals.stored);
  visit("inflow", totals.moved.inflow);
  visit("rain", totals.moved.rain);
  visit("level", totals.moved.level);
  visit("outflow", totals.moved.outflow);
  visit("infiltration", totals.moved.infiltration);
}

// Row, column, warning level, time, greatest level and its time. Levels are on the terrain's datum.
using WarningRow = std::tuple<Index, Index, double, double, double, double>;

std::string describe_warnings(const Scenario& scenario, const Tables& tables) {
  std::vector<WarningRow> rows;
  for (const auto& [number, time, greatest_level, peak_time] : tables.warnings) {
    const Gauge& gauge = scenario.problem.gauges[number];
    rows.emplace_back(gauge.row, gauge.column, scenario.warning_levels.at(number), time,
                      greatest_level + scenario.datum, peak_time);
  }
  return Json(rows).dump();
}

std::string name_of(Hazard hazard) {
  return hazard == Hazard::kNone ? "" : hazard == Hazard::kProduct ? "DV" : "UK";
}

struct Attributes {
  double time = 0;
  std::string start;
  std::string hazard;
  bool has_velocities = true;
  Totals totals;
  std::optional<float> arrival_depth;  // 0.3.0 and earlier went by the dry depth
  std::string structures;
  std::string times;
  std::vector<WarningRow> warnings;
};

// The names of the times that it has beside the arrival's.
std::string names_of(const Records& records) {
  return fmt::format("{}{}{}", records.peak_time ? "peak_time" : "",
                     records.peak_time && records.time_flooded ? " " : "",
                     records.time_flooded ? "time_flooded" : "");
}

Attributes read_attributes(const std::filesystem::path& store) {
  polder::declare_input(store / ".zattrs");
  try {
    const Json json = Json::parse(std::ifstream(store / ".zattrs"));
    const Json& format = json.at("polder_flood_state");
    if (format != kFormat && format != kFormatWithoutVelocities) {
      refuse(store.string(), "a later release wrote this state");
    }
    Attributes attributes{json.at("time"), json.at("start"), json.at("hazard"), format == kFormat};
    if (json.contains("arrival_depth"))
      attributes.arrival_depth = json.at("arrival_depth").get<float>();
    attributes.structures = json.value("structures", "");
    attributes.times = json.value("record", "");
    Json::parse(json.value("warnings", "[]")).get_to(attributes.warnings);
    const Json totals = Json::parse(json.at("totals").get<std::string>());
    for_each_total(attributes.totals, [&](const char* name, Volume& volume) {
      volume = std::bit_cast<Volume>(totals.at(name).get<Halves>());
    });
    return attributes;
  } catch (const Json::exception&) {
    refuse(store.string(),
           "this is no {} of polder-flood, or it has lost its hidden file .zattrs. Name the one in "
           "an earlier run's --out, or give a raster as initial_depth.",
           kStateStore);
  }
}

// Other rasters may be larger, or be warped to fit. Either would lose water here.
void check_cells(const Raster& state, const Terrain& terrain) {
  const Placement& ours = terrain.placement();
  const Placement& theirs = state.placement();
  const auto has_corner = [&](double row, double column) {
    return std::hypot(theirs.row(ours.y(row)) - row, theirs.column(ours.x(column)) - column) < 0.01;
  };
  const Window grid = terrain.grid();
  if (state.grid() == grid && has_corner(0, 0) &&
      has_corner(static_cast<double>(grid.rows()), static_cast<double>(grid.columns()))) {
    return;
  }
  const auto describe = [](const Window& cells, const Placement& map) {
    return fmt::format("{} by {} cells of {:.6g} from x = {:.10g}, y = {:.10g}", cells.columns(),
                       cells.rows(), map.cell_width, map.west, map.north);
  };
  refuse(state.file().path,
         "this is the state of another terrain. It has {}, and the terrain {}. Name a state of "
         "this terrain, or start from depths alone with initial_depth.",
         describe(state.grid(), theirs), describe(grid, ours));
}

// A worker that starts again from a save needs none of the cells.
Field opened_late(std::function<Field()> open) {
  return [open = std::move(open), field = std::make_shared<Field>()](const Window& window,
                                                                     std::span<float> values) {
    static std::mutex opening;  // for all layers, as each looks at the terrain's coordinate system
    if (const std::scoped_lock lock(opening); !*field) *field = open();
    (*field)(window, values);
  };
}

std::optional<Section> statements_in(const Section& top) {
  if (!top.has_table(kKey)) return std::nullopt;
  return top.table(kKey, {"file", "keep_peaks", "keep"});
}

RasterFile store_in(const Section& top) {
  const std::optional<Section> stated = statements_in(top);
  return {.path = stated ? stated->location("file") : top.location(kKey),
          .key = kKey,
          .as_written = stated ? stated->text("file") : top.text(kKey)};
}

Field layer_of(RasterFile file, const Terrain& terrain, const char* name, bool is_signed) {
  file.variable = name;
  file.statements["variable"] = fmt::format("{:?}", name);
  return opened_late([terrain, file, is_signed] {
    const auto raster = std::make_shared<const Raster>(file, Raster::Holds::kNumbers);
    check_cells(*raster, terrain);
    return terrain.state(raster, is_signed);
  });
}

std::string read_structures_file(const std::filesystem::path& path) {
  if (!exists(path)) {
    refuse(path.string(), "it is missing. Copy it from the {} that the earlier run wrote.",
           kStateStore);
  }
  const polder::InputInParts input(path);
  std::string text = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
  input.check({{{0, std::as_bytes(std::span(text))}}});
  return text;
}

void read_earlier_nodes(Scenario& scenario) {
  const std::string text = read_attributes(scenario.initial_state).structures;
  if (text.empty()) return;
  scenario.problem.earlier.nodes = [text, copy = std::make_shared<const Scenario>(scenario)] {
    auto nodes = nodes_in(
        text == kStructuresFile ? read_structures_file(copy->initial_state / text) : text, *copy);
    if (!nodes) {
      refuse(
          copy->initial_state.string(),
          R"(its attribute "structures" is damaged. Restore it, or delete it to start with empty )"
          "pipes and with no breach that a level has set off.");
    }
    return std::move(*nodes);
  };
}

}  // namespace

StateTexts describe_state(const Scenario& scenario, const Tables& tables) {
  const Report& report = tables.reports.back();
  Json totals;
  for_each_total(report.totals, [&](const char* name, Volume volume) {
    totals[name] = std::bit_cast<Halves>(volume);
  });
  // The totals are a text, which tools that rewrite attributes leave as it is.
  Json attributes{{"polder_flood_state", kFormat},
                  {"time", report.time},
                  {"start", scenario.start ? in_utc(*scenario.start) : ""},
                  {"hazard", name_of(scenario.problem.hazard)},
                  {"arrival_depth", scenario.problem.arrival_depth},
                  {"totals", totals.dump()}};
  if (const std::string names = names_of(scenario.problem.records); !names.empty())
    attributes["record"] = names;
  if (!tables.warnings.empty()) attributes["warnings"] = describe_warnings(scenario, tables);
  StoreFiles files;
  if (!tables.nodes.empty()) {
    const std::string text = describe_nodes(scenario, tables.nodes);
    if (text.size() > kLongestAttribute) files.emplace_back(kStructuresFile, text);
    attributes["structures"] = files.empty() ? text : kStructuresFile;
  }
  return {attributes.dump(), files};
}

void finish_initial_state(const Section& top, const Terrain& terrain, Scenario& scenario) {
  read_earlier_nodes(scenario);
  Problem& problem = scenario.problem;
  const RasterFile store = store_in(top);
  const auto layer_if_any = [store, terrain](const char* name) {
    return exists(std::filesystem::path(store.path) / name) ? layer_of(store, terrain, name, true)
                                                            : Field();
  };
  const auto grounds = [=, breached = breached_at_start(problem)] {
    const Field ground = layer_if_any(kGroundLayer);
    return Grounds{ground, ground ? layer_if_any(kBreachedLayer) : Field(), terrain.bed(), breached,
                   terrain.datum()};
  };
  const std::optional<Section> stated = statements_in(top);
  const Keep keep = stated && stated->has("keep")
                        ? static_cast<Keep>(stated->choice("keep", {"depths", "levels"}))
                        : Keep::kUnstated;
  problem.initial_depth = opened_late(
      [=, depth = problem.initial_depth] { return depths_on(grounds(), depth, keep, store); });
  for (auto [flow, side] : {std::pair(&problem.earlier.east, Edge::kEast),
                            std::pair(&problem.earlier.south, Edge::kSouth)}) {
    *flow = opened_late(
        [=, old = *flow, side = side, depth = problem.initial_depth, grid = problem.grid()] {
          return flows_on(grounds(), old, side, depth, grid);
        });
  }
  if (!problem.earlier.greatest_depth || !problem.records.peak_height) return;
  problem.earlier.peak_height =
      opened_late([=, depth = problem.earlier.greatest_depth, least = problem.arrival_depth] {
        return peak_heights_on(grounds(), layer_if_any(kPeakHeightLayer), depth, least);
      });
}

void read_initial_state(const Section& top, const Terrain& terrain, Scenario& scenario) {
  const std::optional<Section> stated = statements_in(top);
  const RasterFile store = store_in(top);
  // The job has a copy of the attributes, so a state may be deleted once the run has been saved.
  if (std::error_code error; !exists(std::filesystem::path(store.path) / ".zattrs", error)) {
    stated ? stated->path("file") : top.path(kKey);
  }
  const Attributes earlier = read_attributes(store.path);
  if (!earlier.start.empty()) {
    const Instant start = DateReader("", "").read(earlier.start, "", store.path);
    if (scenario.start.value_or(start) != start) {
      refuse(top.place("start"),
             "this start is {}, but time still counts from the start of the first run. Write "
             "start = {}, and add {:.12g} s to the time that this run should take.",
             in_utc(scenario.start.value_or(start)), earlier.start, earlier.time);
    }
    scenario.start = start;
  }

  const auto layer = [&](const char* name, bool is_signed = false) {
    return layer_of(store, terrain, name, is_signed);
  };
  scenario.initial_state = store.path;
  Problem& problem = scenario.problem;
  problem.start_time = earlier.time;
  problem.initial_depth = layer("depth");
  problem.earlier = {.east = layer("east_flow", true),
                     .south = layer("south_flow", true),
                     .totals = earlier.totals};
  if (earlier.has_velocities) {
    problem.earlier.east_velocity = layer("east_velocity", true);
    problem.earlier.south_velocity = layer("south_velocity", true);
  }
  if (stated && !stated->flag("keep_peaks", true)) return;

  const std::string afresh =
      RasterFile{.key = kKey, .as_written = store.as_written}.stating("keep_peaks = false");
  const float kept_depth = earlier.arrival_depth.value_or(problem.dry_depth);
  if (top.has("arrival_depth") && problem.arrival_depth != kept_depth) {
    refuse(top.place("arrival_depth"),
           "the earlier run's arrival times are for arrival_depth = {}. Leave the key out to go on "
           "with those, or to count all peaks from this run's start, write {}",
           kept_depth, afresh);
  }
  problem.arrival_depth = kept_depth;
  problem.earlier.greatest_depth = layer("greatest_depth");
  problem.earlier.arrival_time = layer("arrival_time");
  for (const auto& [row, column, level, time, greatest_level, peak_time] : earlier.warnings) {
    problem.earlier.warnings.push_back({{"", row, column, level - scenario.datum},
                                        time,
                                        static_cast<float>(greatest_level - scenario.datum),
                                        peak_time});
  }
  const auto recorded = [&](const char* name) {
    if (earlier.times.find(name) != std::string::npos) return layer(name);
    refuse(top.place("record"),
           "the earlier run did not record {}. To count all peaks from this run's start, write {}",
           name, afresh);
  };
  if (problem.records.peak_time) problem.earlier.peak_time = recorded("peak_time");
  if (problem.records.time_flooded) problem.earlier.time_flooded = recorded("time_flooded");
  if (problem.hazard == Hazard::kNone) return;
  if (earlier.hazard != name_of(problem.hazard)) {
    refuse(top.place("hazard"),
           "the earlier run did not record this hazard. To count all peaks from this run's start, "
           "write {}",
           afresh);
  }
  problem.earlier.greatest_speed = layer("greatest_speed");
  problem.earlier.greatest_hazard = layer("greatest_hazard");
}

}  // namespace flood
