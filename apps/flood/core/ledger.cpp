#include "core/ledger.hpp"

#include <algorithm>
#include <map>

#include "core/clock.hpp"

namespace flood {
namespace {

constexpr float kFlowUnits = 0x1p30F;  // of a LineEntry, in 1 m2/s

}  // namespace

Volume stored_volume(const WaterView& water, const Window& window) {
  Volume total = 0;
  for_each_cell(window,
                [&](Index row, Index column) { total += volume_of(*water.depth.at(row, column)); });
  return total;
}

std::vector<GaugeEntry> read_gauges(const Problem& problem, const GroundView& ground,
                                    const WaterView& water, const Window& window,
                                    std::size_t report) {
  std::vector<GaugeEntry> entries;
  for (std::uint32_t gauge = 0; gauge < problem.gauges.size(); ++gauge) {
    const Index row = problem.gauges[gauge].row;
    const Index column = problem.gauges[gauge].column;
    if (!window.contains(row, column)) continue;
    const float depth = *water.depth.at(row, column);
    const float level = *ground.bed.at(row, column) + depth;
    entries.push_back({static_cast<std::uint32_t>(report), gauge, {depth, level}});
  }
  return entries;
}

std::vector<LineEntry> read_lines(const Problem& problem, const WaterView& water,
                                  const Window& window, std::size_t report) {
  std::vector<LineEntry> entries;
  for (std::uint32_t line = 0; line < problem.lines.size(); ++line) {
    if ((problem.lines[line].bounds & window).empty()) continue;
    std::int64_t total = 0;
    for (const auto& [row, column, is_south, is_reversed] : problem.lines[line].faces) {
      if (!window.contains(row, column)) continue;
      const float flow = *(is_south ? water.south : water.east).at(row, column);
      total += static_cast<std::int64_t>((is_reversed ? -flow : flow) * kFlowUnits);
    }
    if (total != 0) entries.push_back({static_cast<std::uint32_t>(report), line, total});
  }
  return entries;
}

std::vector<Report> make_reports(const Problem& problem, std::span<const Account> accounts,
                                 std::span<const GaugeEntry> entries,
                                 std::span<const LineEntry> line_entries) {
  const auto volume = [&](Volume value) { return cubic_metres(value, problem.cell_size); };
  std::vector<Report> reports;
  Volumes moved;
  for (const Account& account : accounts) {
    moved += account.moved;
    reports.push_back({report_time(problem, reports.size()),
                       std::vector<GaugeReading>(problem.gauges.size()),
                       {.initial = volume(accounts.front().stored),
                        .stored = volume(account.stored),
                        .inflow = volume(moved.inflow),
                        .rain = volume(moved.rain),
                        .level = volume(moved.level),
                        .outflow = volume(moved.outflow),
                        .infiltration = volume(moved.infiltration)},
                       std::vector<double>(problem.lines.size())});
  }
  for (const GaugeEntry& entry : entries) reports[entry.report].gauges[entry.gauge] = entry.reading;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::int64_t> flows;
  for (const LineEntry& entry : line_entries) flows[{entry.report, entry.line}] += entry.flow;
  for (const auto& [at, flow] : flows) {
    reports[at.first].discharges[at.second] =
        static_cast<double>(flow) / kFlowUnits * problem.cell_size;
  }
  return reports;
}

}  // namespace flood
