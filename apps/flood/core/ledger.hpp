#pragma once

#include <span>
#include <vector>

#include "core/ground.hpp"
#include "core/results.hpp"
#include "core/volume.hpp"

// What is measured for reports. Measurements of windows that tile the grid add up exactly.
namespace flood {

// One report's part of the water balance.
struct Account {
  Volume stored = 0;
  Volumes moved;  // since the report before
};

struct GaugeEntry {
  std::uint32_t report = 0;
  std::uint32_t gauge = 0;
  GaugeReading reading;
};

// The flow through some of a line's faces, in fixed point.
struct LineEntry {
  std::uint32_t report = 0;
  std::uint32_t line = 0;
  std::int64_t flow = 0;
};

Volume stored_volume(const WaterView& water, const Window& window);

// An entry for each gauge in the window.
std::vector<GaugeEntry> read_gauges(const Problem& problem, const GroundView& ground,
                                    const WaterView& water, const Window& window,
                                    std::size_t report);

// An entry for each line that has flow through the faces of cells in the window.
std::vector<LineEntry> read_lines(const Problem& problem, const WaterView& water,
                                  const Window& window, std::size_t report);

// `accounts` has one for each report, and the entries may be in any order.
std::vector<Report> make_reports(const Problem& problem, std::span<const Account> accounts,
                                 std::span<const GaugeEntry> entries,
                                 std::span<const LineEntry> line_entries);

}  // namespace flood
