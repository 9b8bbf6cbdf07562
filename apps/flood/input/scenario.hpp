#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "core/problem.hpp"
#include "input/dates.hpp"

namespace flood {

// Where a north-up grid lies on the map, in the map's unit.
struct Placement {
  double west = 0;  // the outer edges of the corner cell, not its centre
  double north = 0;
  double cell_width = 1;
  double cell_height = 1;
  std::string crs_wkt;  // empty if unknown
  double metres_per_unit = 1;

  // Columns and rows are fractional here: a cell's centre is at its index plus a half.
  double x(double column) const { return west + column * cell_width; }
  double y(double row) const { return north - row * cell_height; }
  double column(double x) const { return (x - west) / cell_width; }
  double row(double y) const { return (north - y) / cell_height; }

  std::vector<double> centres_of_columns(Index count) const;
  std::vector<double> centres_of_rows(Index count) const;
  std::string unit() const;  // as CF has it
};

// A problem, and what is needed to put its results back on the map.
struct Scenario {
  Problem problem;
  std::string title;
  Placement placement;
  double datum = 0;                          // the real height of the problem's level 0
  std::optional<Instant> start;              // the date of time 0
  std::filesystem::path initial_state;       // empty if it has none
  std::vector<std::filesystem::path> files;  // that any of its texts may name
  bool wants_rasters = true;                 // among its results
  bool wants_netcdf = false;
  Field normal_water;                            // if set, the depths of what is no flood
  std::map<std::size_t, double> warning_levels;  // real heights, by gauge
  std::vector<std::string> notices;              // for the user

  // For a problem that lies nowhere: its south-west corner is the origin.
  static Scenario unplaced(Problem problem, std::string title) {
    const double size = problem.cell_size;
    const Placement placement{0, static_cast<double>(problem.rows) * size, size, size};
    return {std::move(problem), std::move(title), placement};
  }
};

// A value in place of the one that a scenario file has.
struct Setting {
  std::string key;    // such as inflow.1.factor
  std::string value;  // empty to remove the key
  std::string place;  // where it was given
  // Then a file's name dropped what was stated about the file, and a name meant one section.
  bool is_of_0_4 = false;
};

struct ScenarioSource {
  std::filesystem::path file;
  std::filesystem::path record;  // empty, or the forcing_used.csv of a run to repeat
  std::vector<Setting> settings;
  bool is_of_0_4 = false;  // that release began the job, which keeps the meaning that it had
};

// Reads a scenario file. Rasters stay open and are read by window, so their values are checked only
// then. Both throw InputError, which here has a line for each mistake.
Scenario read_scenario(const ScenarioSource& source);

// The same, but it only notes its mistakes, and leaves out the parts that have any.
Scenario read_scenario_despite(class Mistakes& mistakes, const ScenarioSource& source);

}  // namespace flood
