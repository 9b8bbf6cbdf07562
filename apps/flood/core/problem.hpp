#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "core/air_plan.hpp"
#include "core/feed.hpp"
#include "core/nodes.hpp"
#include "core/structure_plans.hpp"
#include "core/volume.hpp"
#include "core/window.hpp"

namespace flood {

// A mistake in what the user asked for. The message says how to fix it.
struct InputError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The bed of a cell that water cannot enter.
inline constexpr float kWall = 1e30F;

// Fills `values`, row by row, for a window inside the grid. A cell's value must not depend on the
// window, because each worker reads its own, and reads it again after a rollback. Several threads
// may call it at once.
using Field = std::function<void(const Window& window, std::span<float> values)>;

enum class Edge { kNorth, kSouth, kWest, kEast };

inline constexpr std::array kEdges{Edge::kNorth, Edge::kSouth, Edge::kWest, Edge::kEast};

// The way from a cell to its neighbour on that side.
inline Index rows_toward(Edge side) { return (side == Edge::kSouth) - (side == Edge::kNorth); }
inline Index columns_toward(Edge side) { return (side == Edge::kEast) - (side == Edge::kWest); }

inline Window cells_on(Edge edge, const Window& grid) {
  Window cells = grid;
  if (edge == Edge::kNorth) cells.bottom = grid.top + 1;
  if (edge == Edge::kSouth) cells.top = grid.bottom - 1;
  if (edge == Edge::kWest) cells.right = grid.left + 1;
  if (edge == Edge::kEast) cells.left = grid.right - 1;
  return cells;
}

// Water that enters evenly over some cells.
struct Inflow {
  std::vector<Window> cells;  // inside the grid, disjoint and not empty
  Series discharge;           // m3/s in all, not negative

  // Set if there may be walls among them, which get none. It reads the terrain there, so only a
  // worker that is near should ask.
  std::function<std::size_t()> count_ground;
};

struct LevelPoint {
  Series level;    // m, on the same datum as the bed
  double row = 0;  // a cell's centre is at its index plus a half
  double column = 0;
};

// Cells whose water is held at a level. Walls among them stay dry.
struct Level {
  std::optional<Edge> edge;  // the outermost cells on this side
  Field mask;                // or, with no edge, the cells where this is not zero

  // At least one, in their order along the coast. A cell has the level of the nearest place on the
  // line through them.
  std::vector<LevelPoint> points;

  bool is_open = false;  // only on an edge: the level is then that outside, and waves leave
  // If set, the levels are those under so many hPa, and follow the air's pressure.
  std::optional<double> reference_pressure;
};

// Where water leaves the grid, as if its river went on.
struct Outflow {
  Outflow() = default;
  Outflow(Edge whole_edge) : edge(whole_edge) {}

  // It opens the sides of cells that lie on the grid's edge or beside a wall. Each of these, if it
  // is set, narrows that down.
  std::optional<Edge> edge;
  std::optional<Window> box;
  Field mask;  // to the cells where this is not zero

  // At most one of these two. With neither, the slope is that of the ground upstream.
  std::optional<float> slope;
  std::optional<Series> rating;  // m3/s in all, with levels on the bed's datum for its times

  bool is_spillway = false;  // water is meant to rise behind walls before it leaves
  bool is_braided = false;   // all its channels carry a rating's river, at one level

  bool is_whole_edge() const { return edge && !box && !mask; }
  Window cells(const Window& grid) const {
    return (edge ? cells_on(*edge, grid) : grid) & box.value_or(grid);
  }
};

struct Rain {
  Window cells;  // walls among them get none
  Series rate;   // m/s, not negative. Each value is held.
};

struct Pixel {
  Index row = 0;
  Index column = 0;

  auto operator<=>(const Pixel&) const = default;
};

// Some pixels in a row.
struct PixelRun {
  Pixel first;
  Index count = 0;

  Pixel operator[](Index at) const { return {first.row, first.column + at}; }
};

inline constexpr Index kStripColumns = 128;

// Rain on a grid of its own, as from a radar, which is read only where and when it is needed.
struct RainGrid {
  Window cells;  // walls among them get none

  // Along a row, and between two multiples of kStripColumns, it moves at an even pace.
  std::function<Pixel(Index row, Index column)> pixel_over;

  // Period n runs from times[n] to times[n + 1]. They never fall. It is dry before and after.
  std::vector<double> times;

  // In m/s, from 0 to a kilometre in the period. A pixel's rate must not depend on the others. Any
  // thread may ask. Throws InputError.
  std::function<std::vector<double>(std::size_t period, std::span<const PixelRun> pixels)> rates;

  std::vector<std::size_t> gaps;  // the periods that are dry only because its file lacks them

  // Set if its times end with the duration that it was read for. Reads it for another. Throws
  // InputError.
  std::function<RainGrid(double duration)> read_until;
};

struct Gauge {
  std::string name;
  Index row = 0;
  Index column = 0;
  std::optional<double> warning_level;  // on the bed's datum
};

// A line across which the discharge is reported.
struct Line {
  std::string name;
  std::vector<CellFace> faces;
  Window bounds;  // of those cells
};

// How depth d and speed v make a hazard. A warning needs one, but it makes a step a third longer,
// so there is none unless the scenario asks (journal/flood-forcing.md).
enum class Hazard {
  kNone,     // neither it nor the speed is recorded
  kProduct,  // d v
  kRating,   // d (v + 0.5), and for debris 0.5 more, or 1 where d is over 0.25 m
};

// What is recorded only if the scenario asks. The two times each cost 4 bytes a cell, and a loop in
// each step (journal/flood-warnings.md).
struct Records {
  bool greatest_level = false;
  bool peak_time = false;
  bool time_flooded = false;
  bool gauge_speed = false;
  // The greatest level needs a record of its own, since the ground may differ from that under the
  // greatest depth: in a breach, or after a hot start.
  bool peak_height = false;
};

// A row of an earlier run's warnings. The gauge may since have another name or number.
struct EarlierWarning {
  Gauge gauge;
  double time = 0;
  float greatest_level = 0;
  double peak_time = 0;
};

// What an earlier run has left, beside its depth. A field that is not set stands for zeros.
struct EarlierState {
  Field east;
  Field south;
  Field east_velocity;  // both follow from the flows if they are not set
  Field south_velocity;
  Field greatest_depth;
  Field arrival_time;
  Field greatest_speed;
  Field greatest_hazard;
  Field peak_time;
  Field time_flooded;
  Field peak_height;
  Totals totals;
  std::vector<EarlierWarning> warnings;
  std::function<std::vector<NodeRecord>()> nodes = [] { return std::vector<NodeRecord>(); };
};

// The least of some value among cells, and the first cell that has it.
struct Finding {
  static constexpr double kNothing = std::numeric_limits<double>::infinity();
  static constexpr double kEnough = -kNothing;  // ends a search

  double value = kNothing;
  Index row = 0;
  Index column = 0;

  auto operator<=>(const Finding&) const = default;
  bool exists() const { return value != kNothing; }
};

// What must hold of the whole grid, for an input to be as it was meant. Each worker searches its
// own cells when a forecast begins. A forecast that resumes is not checked again.
struct Requirement {
  using Search = std::function<Finding(const Window& cells)>;

  std::vector<Search> searches;
  // Both take what each search has found in the whole grid. The first throws InputError.
  std::function<void(std::span<const Finding> least)> check;
  std::function<std::string(std::span<const Finding> least)> remark;  // for the user, if set
  std::function<void()> check_old_job;  // if set, a part that 0.4.0 and earlier left unchecked
};

struct Problem;

// Throws InputError if NODATA among `cells` dams water unasked. The part of the bed that is `known`
// is not read again. A forecast that resumes is not checked again.
using GapCheck = std::function<void(const Problem& problem, const Window& cells,
                                    const Plane<const float>& known)>;

// Everything that decides a forecast, in cells, metres and seconds.
struct Problem {
  Index rows = 0;
  Index columns = 0;
  double cell_size = 1;

  Field bed;  // kWall where there is no ground. A datum near the ground keeps floats precise.
  float manning = 0.03F;
  Field manning_field;                 // if set, replaces `manning`
  std::optional<float> initial_level;  // at most one of these two; dry with neither
  Field initial_depth;
  EarlierState earlier;
  float dry_depth = 0.001F;
  float arrival_depth = 0.1F;  // at least `dry_depth`
  float infiltration = 0;      // m/s
  Field infiltration_field;    // if set, replaces `infiltration`

  double start_time = 0;               // where the earlier run ended
  double duration = 0;                 // from time 0
  std::optional<double> time_step;     // chosen as the run goes if absent
  bool lets_slack_water_glide = true;  // with a chosen step. Off only to measure that rule's error
  double gauge_every = 0;              // 0 reports only the start and the end
  double frame_every = 0;              // 0 writes no frames

  std::vector<Inflow> inflows;
  std::vector<Level> levels;
  // Set if there are inflows and open edges. It gives the numbers of those that may get there. It
  // reads the terrain down their courses, so only a worker near such an edge should ask.
  std::function<std::vector<std::size_t>()> inflows_to_open_edges;
  std::vector<Outflow> outflows;  // where they overlap, the last one counts
  std::vector<Rain> rains;
  std::vector<RainGrid> rain_grids;
  AirPlan air;
  std::vector<Levee> levees;
  std::vector<Crest> openings;  // that are left between their ends, down to the ground
  std::vector<Pipe> pipes;
  std::vector<Breach> breaches;
  std::vector<Gauge> gauges;
  std::vector<Line> lines;
  Hazard hazard = Hazard::kNone;
  Records records;
  std::vector<Requirement> requirements;
  GapCheck check_gaps;      // if set
  std::vector<Feed> feeds;  // none in a made-up problem

  // A digest of the inputs but for the feeds, by which a resumed run notices that they have
  // changed.
  std::uint64_t fingerprint = 0;
  // If set, tries those that it may have had before the scenario said more of how to read a file.
  std::function<bool(const std::function<bool(std::uint64_t)>& is_saved, bool is_taken_over)>
      had_fingerprint;
  std::string misread_by_0_4;  // such as "the times of wind.nc". Mostly empty

  Window grid() const { return {0, 0, rows, columns}; }
  std::size_t structure_count() const { return levees.size() + pipes.size() + breaches.size(); }
  bool has_infiltration() const { return infiltration > 0 || infiltration_field; }
};

// In m2.
inline double area_of(const Inflow& inflow, const Problem& problem) {
  std::size_t cells = 0;
  for (const Window& window : inflow.cells) cells += window.size();
  if (inflow.count_ground) cells = inflow.count_ground();
  return static_cast<double>(cells) * problem.cell_size * problem.cell_size;
}

}  // namespace flood
