#include "output/tables.hpp"

#include <fmt/format.h>

#include "output/csv.hpp"

namespace flood {
namespace {

std::string gauge_table(const Scenario& scenario, std::span<const Report> reports) {
  std::vector<std::string> names;
  names.reserve(scenario.problem.gauges.size());
  for (const Gauge& gauge : scenario.problem.gauges) names.push_back(text_cell(gauge.name));

  const bool has_speed = scenario.problem.records.gauge_speed;
  TimedTable table(scenario, has_speed ? "gauge,depth,level,speed" : "gauge,depth,level");
  for (const Report& report : reports) {
    for (std::size_t gauge = 0; gauge < names.size(); ++gauge) {
      const GaugeReading& reading = report.gauges[gauge];
      table.add(report.time,
                fmt::format("{},{:.6f},{:.6f}{}", names[gauge], reading.depth,
                            reading.level + scenario.datum,
                            has_speed ? fmt::format(",{:.6f}", report.speeds[gauge]) : ""));
    }
  }
  return table.text();
}

std::string warning_table(const Scenario& scenario, std::span<const Warning> warnings) {
  TimedTable table(scenario, "gauge,warning_level,greatest_level,peak_time");
  for (const auto& [gauge, time, greatest_level, peak_time] : warnings) {
    table.add(
        time,
        fmt::format("{},{},{:.6f},{:.12g}", text_cell(scenario.problem.gauges[gauge].name),
                    scenario.warning_levels.at(gauge), greatest_level + scenario.datum, peak_time));
  }
  return table.text();
}

std::string discharge_table(const Scenario& scenario, std::span<const Report> reports) {
  const auto& lines = scenario.problem.lines;
  TimedTable table(scenario, "line,discharge");
  for (const Report& report : reports) {
    for (std::size_t line = 0; line < lines.size(); ++line) {
      table.add(report.time,
                fmt::format("{},{:.6f}", text_cell(lines[line].name), report.discharges[line]));
    }
  }
  return table.text();
}

std::string structure_table(const Scenario& scenario, std::span<const Report> reports) {
  std::vector<std::string> names;
  const auto add_names = [&](const auto& structures) {
    for (const auto& structure : structures) names.push_back(text_cell(structure.name));
  };
  add_names(scenario.problem.levees);
  add_names(scenario.problem.pipes);
  add_names(scenario.problem.breaches);
  const auto cell = [](std::optional<double> value) {
    return value ? fmt::format("{:.10g}", *value) : "";
  };
  TimedTable table(scenario, "structure,discharge,volume,opened");
  for (const Report& report : reports) {
    for (auto name = names.begin(); const auto& [discharge, volume, opened] : report.structures)
      table.add(report.time,
                fmt::format("{},{:.6f},{},{}", *name++, discharge, cell(volume), cell(opened)));
  }
  return table.text();
}

std::string balance_table(const Scenario& scenario, std::span<const Report> reports) {
  const bool soaks = scenario.problem.has_infiltration() ||
                     scenario.problem.earlier.totals.moved.infiltration != 0;
  const bool has_pipes = !scenario.problem.pipes.empty();
  TimedTable table(scenario,
                   fmt::format("stored,inflow,rain,level,outflow,{}error{}",
                               soaks ? "infiltration," : "", has_pipes ? ",in_pipes" : ""));
  for (const Report& report : reports) {
    const Balance& volume = report.balance;
    table.add(report.time,
              fmt::format("{:.10g},{:.10g},{:.10g},{:.10g},{:.10g},{}{:.4g}{}", volume.stored,
                          volume.inflow, volume.rain, volume.level, volume.outflow,
                          soaks ? fmt::format("{:.10g},", volume.infiltration) : "", volume.error(),
                          has_pipes ? fmt::format(",{:.10g}", volume.in_pipes) : ""));
  }
  return table.text();
}

}  // namespace

// Numbers have all their digits, so that the file can repeat the run.
std::string forcing_table(const Problem& problem, std::span<const FeedRow> rows) {
  std::string table = "taken_at,series,time,value,name,source,factor,offset\n";
  for (const auto& [taken_at, feed, time, value] : rows) {
    const Feed& its = problem.feeds[feed];
    table += fmt::format("{},{},{},{},{},{},{},{}\n", taken_at, feed, time, value,
                         text_cell(its.name), its.source, its.factor, its.offset);
  }
  return table;
}

// What was used comes before what it gave.
StoreFiles table_files(const Scenario& scenario, const Tables& tables) {
  const Problem& problem = scenario.problem;
  StoreFiles files;
  if (!problem.feeds.empty())
    files.emplace_back(kForcingTable, forcing_table(problem, tables.forcing));
  files.emplace_back("gauges.csv", gauge_table(scenario, tables.reports));
  if (!scenario.warning_levels.empty())
    files.emplace_back("warnings.csv", warning_table(scenario, tables.warnings));
  files.emplace_back("balance.csv", balance_table(scenario, tables.reports));
  if (!problem.lines.empty())
    files.emplace_back("discharges.csv", discharge_table(scenario, tables.reports));
  if (problem.structure_count() > 0)
    files.emplace_back("structures.csv", structure_table(scenario, tables.reports));
  return files;
}

}  // namespace flood
