#include "input/scenario.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <sstream>

#include "input/feed_reader.hpp"
#include "input/live_rain.hpp"
#include "input/named_files.hpp"
#include "input/outflow_checks.hpp"
#include "input/places.hpp"
#include "input/rain_cube.hpp"
#include "input/rating_file.hpp"
#include "input/refuse.hpp"
#include "input/state_file.hpp"
#include "input/statements.hpp"

namespace flood {
namespace {

// All reports are kept until the end of the run.
constexpr double kMostReports = 1e6;
constexpr double kMostFrames = 10'000;

constexpr float kMostArrivalDepth = 5;  // m. More is likely to be in centimetres

toml::table parse(const std::filesystem::path& file) {
  polder::declare_input(file);
  std::error_code error;
  if (!std::filesystem::is_regular_file(file, error))
    refuse(file.string(), "no such scenario file");
  try {
    return toml::parse_file(file.string());
  } catch (const toml::parse_error& mistake) {
    refuse(fmt::format("{}:{}", file.string(), mistake.source().begin.line), "{}",
           mistake.description());
  }
}

class Reader {
 public:
  Reader(const toml::table& table, const std::filesystem::path& file)
      : top_(table, file, "a scenario",
             {"terrain",      "manning",     "initial_level", "initial_depth", "initial_state",
              "duration",     "start",       "time_zone",     "time_step",     "dry_depth",
              "gauge_every",  "frame_every", "inflow",        "level",         "outflow",
              "rain",         "gauge",       "line",          "infiltration",  "hazard",
              "arrival_depth"}),
        terrain_(raster(top_, "terrain", Raster::Holds::kHeights)) {
    // As parsed, so that comments and layout do not count. The duration is a feed.
    toml::table fixed = table;
    fixed.erase("duration");
    fingerprint_.add((std::ostringstream() << fixed).str());
    fixed_ = std::move(fixed);
  }

  Scenario read(std::string title, const std::filesystem::path& record) {
    scenario_ = {
        .title = std::move(title), .placement = terrain_.placement(), .datum = terrain_.datum()};
    scenario_.start = start_of(top_);
    read_ground();
    read_depths();
    if (top_.has("infiltration")) read_infiltration();
    if (top_.has("hazard")) {
      problem_.hazard =
          top_.choice("hazard", {"DV", "UK"}) == 0 ? Hazard::kProduct : Hazard::kRating;
    }
    if (top_.has("initial_state")) read_initial_state(top_, terrain_, scenario_);
    read_times();
    feeds_.emplace(top_, problem_, terrain_.datum(), record, statements_);
    for (const auto& section : top_.sections("inflow", {"x", "y", "radius", "box", "discharge"})) {
      Inflow& inflow = problem_.inflows.emplace_back(inflow_in(section, terrain_));
      inflow.discharge = feeds_->series(section, kDischarge);
      sites_.push_back({section.place(), inflow.cells});
    }
    for (const auto& section : top_.sections("level", {"edge", "mask", "level", "point"})) {
      problem_.levels.push_back(level(section));
    }
    std::vector<std::string> outflow_places;
    for (const auto& section :
         top_.sections("outflow", {"edge", "box", "mask", "slope", "rating", "spillway"})) {
      problem_.outflows.push_back(outflow(section));
      outflow_places.push_back(section.place());
    }
    for (const auto& section : top_.sections("rain", {"box", "rate"})) {
      read_rain(section);
    }
    for (const auto& section : top_.sections("gauge", {"name", "x", "y"})) {
      problem_.gauges.push_back(gauge(section));
    }
    for (const auto& section : top_.sections("line", {"name", "points"})) {
      problem_.lines.push_back(line_along(section, terrain_, problem_));
      problem_.lines.back().name = claim_name(section, "line");
    }
    problem_.requirements = outflow_requirements(scenario_, outflow_places);
    const std::vector<Requirement>& of_rasters = terrain_.open_requirements();
    problem_.requirements.insert(problem_.requirements.begin(), of_rasters.begin(),
                                 of_rasters.end());
    if (!sites_.empty())
      problem_.requirements.insert(problem_.requirements.begin(),
                                   sites_on_ground(sites_, terrain_));
    problem_.fingerprint = fingerprint_.value();
    problem_.earlier_fingerprints = [fixed = fixed_, fingerprint = fingerprint_,
                                     statements = statements_] {
      std::vector<std::uint64_t> values;
      const std::vector<std::string> texts = statements.earlier_texts(fixed);
      values.reserve(texts.size());
      for (const std::string& text : texts)
        values.push_back(fingerprint.value_with(text, texts[0]));
      return values;
    };
    return std::move(scenario_);
  }

 private:
  void read_times() {
    problem_.duration = top_.positive("duration");
    if (problem_.duration <= problem_.start_time) {
      refuse(top_.place("duration"),
             "duration counts from the start of the first run, and initial_state is already at "
             "{:.12g} s. To run for another {:.12g} s, write duration = {:.12g}.",
             problem_.start_time, problem_.duration, problem_.start_time + problem_.duration);
    }
    if (top_.has("time_step")) problem_.time_step = top_.positive("time_step");
    problem_.gauge_every = interval("gauge_every", kMostReports, "reports");
    problem_.frame_every = interval("frame_every", kMostFrames, "frames");
  }

  // 0 if the key is left out.
  double interval(const char* key, double most, std::string_view things) const {
    if (!top_.has(key)) return 0;
    const double seconds = top_.positive(key);
    const double length = problem_.duration - problem_.start_time;
    if (length / seconds > most) {
      refuse(top_.place(key), "{} must be at least {} s, for at most {} {}", key, length / most,
             most, things);
    }
    return seconds;
  }

  void read_ground() {
    problem_.rows = terrain_.grid().rows();
    problem_.columns = terrain_.grid().columns();
    const Placement& map = terrain_.placement();
    problem_.cell_size = (map.cell_width + map.cell_height) / 2 * map.metres_per_unit;
    problem_.bed = terrain_.bed();
    if (top_.names_file("manning")) {
      problem_.manning_field = terrain_.manning(raster(top_, "manning", Raster::Holds::kNumbers));
    } else if (top_.positive("manning") < 1) {
      problem_.manning = static_cast<float>(top_.number("manning"));
    } else {
      refuse(top_.place("manning"), "manning is Manning's n, such as 0.04, not its inverse");
    }
    top_.require_at_most_one("initial_level", "initial_depth");
    top_.require_at_most_one("initial_level", "initial_state");
    top_.require_at_most_one("initial_depth", "initial_state");
    if (top_.has("initial_level")) {
      check_level(top_.number("initial_level"), top_.place("initial_level"));
      problem_.initial_level = static_cast<float>(top_.number("initial_level") - terrain_.datum());
    }
    if (top_.has("initial_depth")) {
      problem_.initial_depth =
          terrain_.initial_depth(raster(top_, "initial_depth", Raster::Holds::kDepths));
    }
  }

  void read_depths() {
    if (top_.has("dry_depth")) problem_.dry_depth = static_cast<float>(top_.positive("dry_depth"));
    if (problem_.dry_depth >= 1)
      refuse(top_.place("dry_depth"), "dry_depth is in metres, such as 0.001");
    problem_.arrival_depth = top_.has("arrival_depth")
                                 ? static_cast<float>(top_.positive("arrival_depth"))
                                 : std::max(problem_.arrival_depth, problem_.dry_depth);
    if (problem_.arrival_depth < problem_.dry_depth || problem_.arrival_depth > kMostArrivalDepth) {
      refuse(top_.place("arrival_depth"), "arrival_depth is in metres, from dry_depth ({}) to {}",
             problem_.dry_depth, kMostArrivalDepth);
    }
  }

  void read_infiltration() {
    if (top_.names_file("infiltration")) {
      problem_.infiltration_field =
          terrain_.infiltration(raster(top_, "infiltration", Raster::Holds::kRates));
      return;
    }
    const double rate = top_.number("infiltration");
    if (rate != 0 && (rate < kLightestRain || rate > kHeaviestRain)) {
      refuse(top_.place("infiltration"), "infiltration is in mm/h, from {} to {}", kLightestRain,
             kHeaviestRain);
    }
    problem_.infiltration = static_cast<float>(rate / kRateInMetresPerSecond);
  }

  Level level(const Section& section) {
    section.require_at_most_one("edge", "mask");
    section.require_at_most_one("level", "point");
    Level level;
    for (const Section& point : section.sections("point", {"x", "y", "level"})) {
      level.points.push_back(level_point(point, terrain_));
      level.points.back().level = feeds_->series(point, kLevel);
    }
    if (level.points.empty()) level.points = {{feeds_->series(section, kLevel)}};
    if (section.has("mask")) {
      const auto mask = raster(section, "mask", Raster::Holds::kNumbers);
      level.mask = terrain_.mask(mask, mask_value(section));
      terrain_.require_ground_outside(level.mask, *mask, lake_level(level));
    } else {
      level.edge = claim_edge(section);
    }
    line_up(level, section);
    return level;
  }

  // A mask may cover a whole lake at a constant level, if nothing else is to change that.
  double lake_level(const Level& level) const {
    const Series& series = level.points[0].level;
    const bool is_alone = !top_.has("inflow") && !top_.has("rain") && !top_.has("outflow");
    return is_alone && level.points.size() == 1 && !series.feed
               ? series.at(0)
               : -std::numeric_limits<double>::infinity();
  }

  Outflow outflow(const Section& section) {
    section.require_at_most_one("slope", "rating");
    Outflow outflow;
    outflow.is_spillway = section.flag("spillway", false);
    if (section.has("box")) outflow.box = box_cells(section, terrain_);
    if (section.has("mask")) {
      outflow.mask =
          terrain_.mask(raster(section, "mask", Raster::Holds::kNumbers), mask_value(section));
    }
    if (!outflow.box && !outflow.mask) {
      if (!section.has("edge"))
        refuse(section.place(), "an outflow needs an edge, a box or a mask");
      outflow.edge = claim_edge(section);
    } else if (section.has("edge")) {
      outflow.edge = open_edge(section, terrain_);
    }
    if (section.has("slope")) {
      if (section.positive("slope") >= 1)
        refuse(section.place("slope"), "slope is fall over length, such as 0.001 for 1 in 1,000");
      outflow.slope = static_cast<float>(section.number("slope"));
    }
    if (section.has("rating")) {
      // Whoever has a part of it needs all its cells.
      if (!outflow.edge && !outflow.box)
        refuse(section.place("rating"), "with a rating, also give a box around the mask's cells");
      outflow.rating = rating(section.path("rating"));
    }
    return outflow;
  }

  Series rating(const std::string& path) {
    Series curve = read_rating(path);
    fingerprint_.add(curve.times);
    fingerprint_.add(curve.values);
    for (double& level : curve.times) level -= terrain_.datum();
    return curve;
  }

  void read_rain(const Section& section) {
    const Window cells = section.has("box") ? box_cells(section, terrain_) : terrain_.grid();
    if (!names_rain_grids(section)) {
      problem_.rains.push_back({cells, feeds_->series(section, kRainRate)});
      return;
    }
    const RainFile file = rain_file(section, top_);
    statements_.add(file, [terrain = terrain_, from = problem_.start_time,
                           until = problem_.duration](const RainFile& stated) {
      return stated.is_live ? live_rain_reading(stated, terrain, from, until)
                            : rain_reading(stated, terrain, from, until);
    });
    if (file.is_live) {
      feeds_->add(live_rain(file, terrain_, cells, problem_.start_time));
    } else {
      problem_.rain_grids.push_back(
          read_rain_grid(file, terrain_, problem_.start_time, problem_.duration, fingerprint_));
      problem_.rain_grids.back().cells = cells;
    }
  }

  Gauge gauge(const Section& section) {
    const std::string name = claim_name(section, "gauge");
    const Window cell = point_cell(section, terrain_);
    sites_.push_back({section.place(), {cell}});
    return {name, cell.top, cell.left};
  }

  std::string claim_name(const Section& section, std::string_view kind) {
    std::string name = section.text("name");
    if (!names_.emplace(kind, name).second) {
      refuse(section.place("name"), "there is already a {} named \"{}\"", kind, name);
    }
    return name;
  }

  Edge claim_edge(const Section& section) {
    const Edge edge = open_edge(section, terrain_);
    if (!open_edges_.insert(edge).second) {
      refuse(section.place("edge"), "the {} edge already has a level or an outflow",
             section.text("edge"));
    }
    return edge;
  }

  std::shared_ptr<const Raster> raster(const Section& section, std::string_view key,
                                       Raster::Holds holds) {
    auto raster = std::make_shared<const Raster>(raster_file(section, key, holds), holds);
    raster->add_to(fingerprint_);
    statements_.add(raster, holds);
    return raster;
  }

  Fingerprint fingerprint_;
  Statements statements_;
  toml::table fixed_;  // the scenario without its duration
  Section top_;
  Terrain terrain_;
  Scenario scenario_;
  Problem& problem_ = scenario_.problem;
  std::optional<FeedReader> feeds_;
  std::vector<Site> sites_;
  std::set<Edge> open_edges_;
  std::set<std::pair<std::string, std::string>> names_;
};

void add_files(const toml::node& node, const std::filesystem::path& folder,
               std::vector<std::filesystem::path>& files) {
  if (const auto* text = node.as_string()) files.push_back(folder / text->get());
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) add_files(element, folder, files);
  }
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) add_files(value, folder, files);
  }
}

}  // namespace

Scenario read_scenario(const std::filesystem::path& file, const std::filesystem::path& record) {
  const toml::table table = parse(file);
  const std::filesystem::path full = std::filesystem::absolute(file).lexically_normal();
  // A file with the customary name takes its title from its folder.
  const auto title = full.stem() == "scenario" ? full.parent_path().filename() : full.stem();
  Scenario scenario = Reader(table, file).read(title, record);
  add_files(table, full.parent_path(), scenario.files);
  return scenario;
}

}  // namespace flood
