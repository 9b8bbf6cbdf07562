#include "core/ledger.hpp"

#include <algorithm>

#include "core/clock.hpp"

namespace flood {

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

std::vector<Report> make_reports(const Problem& problem, std::span<const Account> accounts,
                                 std::span<const GaugeEntry> entries) {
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
                        .outflow = volume(moved.outflow)}});
  }
  for (const GaugeEntry& entry : entries) reports[entry.report].gauges[entry.gauge] = entry.reading;
  return reports;
}

}  // namespace flood
