#pragma once

#include <array>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/feed.hpp"
#include "core/ground.hpp"

namespace flood {

struct GaugeReading {
  float depth = 0;
  float level = 0;

  bool is_wet() const { return depth >= 0.01F; }
};

// Of a gauge whose water has reached its warning level.
struct Warning {
  std::size_t gauge = 0;
  double time = 0;  // when it first did
  float greatest_level = 0;
  double peak_time = 0;
};

struct StructureReading {
  double discharge = 0;          // m3/s
  std::optional<double> volume;  // m3 that a pipe has carried from its first end
  std::optional<double> opened;  // when a breach began

  bool operator==(const StructureReading&) const = default;
};

// Volumes in m3 since the start. Nothing is lost if
// stored = initial + inflow + rain + level - outflow - infiltration.
struct Balance {
  double initial = 0;
  double stored = 0;
  double inflow = 0;
  double rain = 0;
  double level = 0;  // net gain through cells that are held at a level
  double outflow = 0;
  double infiltration = 0;
  double in_pipes = 0;  // a part of what is stored

  double error() const {
    return stored - (initial + inflow + rain + level - outflow - infiltration);
  }
};

// The state at the start, at each multiple of `gauge_every`, or at the end.
struct Report {
  double time = 0;
  std::vector<GaugeReading> gauges;  // in the order of Problem::gauges
  Balance balance;
  std::vector<double> discharges;            // m3/s, in the order of Problem::lines
  Totals totals;                             // the balance, exactly
  std::vector<StructureReading> structures;  // of the levees, then the pipes, then the breaches
  std::vector<float> speeds;                 // m/s at each gauge, if the problem records them
};

// What results hold beside their cells.
struct Tables {
  double time = 0;  // of the cells
  std::vector<Report> reports;
  std::vector<FeedRow> forcing;   // all that the run has taken
  std::vector<NodeRecord> nodes;  // in order of node and age
  std::vector<Warning> warnings;  // in order of gauge
};

// The cells of a window, where they lie.
struct FinalCells {
  using Values = Plane<const float>;

  Values bed;  // kWall where there is no ground
  Values depth;
  Values east;
  Values south;
  Values east_velocity;
  Values south_velocity;
  Values greatest_depth;
  Values arrival_time;    // when it first reached `arrival_depth`, if it ever did
  Values greatest_speed;  // both absent unless the problem has a hazard
  Values greatest_hazard;
  Values peak_time;  // each absent unless the problem records it
  Values time_flooded;
  Values peak_height;
  Values breached_bed;  // as it is now. Absent unless the problem has breaches

  static constexpr std::array kPlanes{&FinalCells::bed,
                                      &FinalCells::depth,
                                      &FinalCells::east,
                                      &FinalCells::south,
                                      &FinalCells::east_velocity,
                                      &FinalCells::south_velocity,
                                      &FinalCells::greatest_depth,
                                      &FinalCells::arrival_time,
                                      &FinalCells::greatest_speed,
                                      &FinalCells::greatest_hazard,
                                      &FinalCells::peak_time,
                                      &FinalCells::time_flooded,
                                      &FinalCells::peak_height,
                                      &FinalCells::breached_bed};

  const Window& window() const { return bed.window; }
  FinalCells part(const Window& cells) const;
};

// `hazards` may be absent.
FinalCells final_cells(const GroundView& ground, const WaterView& water, const Peaks& peaks,
                       const HazardPeaks& hazards, const FinalCells::Values& breached_bed = {});

// Marks walls, and in the arrival time also cells that it never reached.
inline constexpr float kNoData = -9999;

// Names within a Zarr store, and contents, in the order in which to write them.
using StoreFiles = std::vector<std::pair<std::string, std::string>>;

inline constexpr const char* kFrameLayer = "depth";

// Results are compressed in square blocks, which depend on the grid alone. So the files have the
// same bytes whoever holds the cells. Blocks count row by row, and those at an edge are cut short.
class Blocks {
 public:
  explicit Blocks(const Window& grid);

  Index side() const { return side_; }
  Index count() const { return down_ * across_; }
  Window window(Index block) const;
  std::vector<Index> touching(const Window& cells) const;

 private:
  Window grid_;
  Index side_;
  Index down_;
  Index across_;
};

inline constexpr std::size_t kMostSharedFiles = 9;

// For each file that all blocks share: a block's bytes in it, and where those begin.
using BlockSizes = std::array<std::uint32_t, kMostSharedFiles>;
using BlockPlace = std::array<std::uint64_t, kMostSharedFiles>;

struct PackedBlock {
  BlockSizes sizes{};
  std::string summary;  // the little that the map and the files' indexes need
  std::string body;
};

// Files that nobody sees yet. Any number of threads and machines may write at once, and any call
// may be made again at any later time, as in a replay.
class Draft {
 public:
  virtual ~Draft() = default;

  virtual void begin() const = 0;       // by one writer, before the others
  virtual bool is_visible() const = 0;  // on this machine

  // Runs `write`, which makes the three calls below. True if all that it wrote is on disk in the
  // draft.
  virtual bool contribute(int writer, const std::function<void()>& write) const = 0;
  virtual void write_block(Index block, const BlockPlace& place, std::string_view body) const = 0;
  // A file of the store of frames, if that was not written in place. It comes before the rest.
  virtual void write_in_frames(const std::string& name, std::string_view bytes) const = 0;
  virtual void write_rest(const Tables& tables, std::span<const BlockPlace> places,
                          std::span<const std::string> summaries) const = 0;

  // Ends the draft. False, and nothing is shown, unless so many writers have contributed to it.
  virtual bool publish(int writers) const = 0;
  virtual void discard() const = 0;  // whatever is left of it, also by a call that was cut short
};

std::uint64_t new_draft_number();  // at random

enum class Stage { kSoFar, kFinal };

// Where a forecast leaves the model. Failures throw InputError.
class Results {
 public:
  virtual ~Results() = default;

  virtual const Blocks& blocks() const = 0;
  virtual bool reads(FinalCells::Values FinalCells::*plane) const = 0;  // or `pack` does without
  virtual PackedBlock pack(const FinalCells& block) const = 0;          // on any thread
  virtual std::vector<BlockPlace> place(std::span<const BlockSizes> sizes) const = 0;  // of all

  // Touches no file. All who give one number have the same draft.
  virtual std::unique_ptr<Draft> draft(std::uint64_t number) const = 0;
};

// Where a forecast shows how far it has come. Failures throw InputError.
class Bulletins {
 public:
  virtual ~Bulletins() = default;

  // Clears away what another job has left.
  virtual void take_over() = 0;

  // The rows of feeds that this job showed last, which outlast a halt, and a call to show only
  // those. Rows that bear no job's mark count as this one's if it `has_begun`.
  virtual std::vector<FeedRow> shown_forcing(bool has_begun) const = 0;
  virtual void show_forcing(std::span<const FeedRow> rows) = 0;

  virtual void show(const Tables& tables) = 0;
  virtual const Results& results() const = 0;  // as if the forecast had ended now
};

// Writes and publishes the cells of the whole grid from this process.
void write_alone(const Results& results, const Tables& tables, const FinalCells& cells);

[[noreturn]] void refuse_removed_draft();
[[noreturn]] void refuse_to_replace(const std::string& input);

}  // namespace flood
