#include "output/tables.hpp"

#include <fmt/format.h>

#include <iomanip>
#include <sstream>

namespace flood {
namespace {

// A spreadsheet runs a cell that starts like a formula, even in quotes, unless an apostrophe leads.
std::string text_cell(std::string text) {
  const std::size_t first = text.find_first_not_of(" \t\r\n");
  if (first != std::string::npos && first == text.find_first_of("=+-@"))
    text = fmt::format("'{}", text);
  if (text.find_first_of(",;\"\t\r\n") == std::string::npos) return text;
  return (std::ostringstream() << std::quoted(text, '"', '"')).str();
}

std::string gauge_table(const Scenario& scenario, std::span<const Report> reports) {
  std::vector<std::string> names;
  names.reserve(scenario.problem.gauges.size());
  for (const Gauge& gauge : scenario.problem.gauges) names.push_back(text_cell(gauge.name));

  std::string table = "time,gauge,depth,level\n";
  for (const Report& report : reports) {
    for (std::size_t gauge = 0; gauge < names.size(); ++gauge) {
      const GaugeReading& reading = report.gauges[gauge];
      table += fmt::format("{:.12g},{},{:.6f},{:.6f}\n", report.time, names[gauge], reading.depth,
                           reading.level + scenario.datum);
    }
  }
  return table;
}

std::string discharge_table(const Problem& problem, std::span<const Report> reports) {
  std::string table = "time,line,discharge\n";
  for (const Report& report : reports) {
    for (std::size_t line = 0; line < problem.lines.size(); ++line) {
      table += fmt::format("{:.12g},{},{:.6f}\n", report.time, text_cell(problem.lines[line].name),
                           report.discharges[line]);
    }
  }
  return table;
}

std::string balance_table(const Problem& problem, std::span<const Report> reports) {
  std::string table = fmt::format("time,stored,inflow,rain,level,outflow,{}error\n",
                                  problem.has_infiltration() ? "infiltration," : "");
  for (const Report& report : reports) {
    const Balance& volume = report.balance;
    const double expected = volume.initial + volume.inflow + volume.rain + volume.level -
                            volume.outflow - volume.infiltration;
    table += fmt::format("{:.12g},{:.10g},{:.10g},{:.10g},{:.10g},{:.10g},", report.time,
                         volume.stored, volume.inflow, volume.rain, volume.level, volume.outflow);
    if (problem.has_infiltration()) table += fmt::format("{:.10g},", volume.infiltration);
    table += fmt::format("{:.4g}\n", volume.stored - expected);
  }
  return table;
}

// Numbers have all their digits, so that the file can repeat the run.
std::string forcing_table(const Problem& problem, std::span<const FeedRow> rows) {
  std::string table = "taken_at,series,time,value,name\n";
  for (const auto& [taken_at, feed, time, value] : rows) {
    table += fmt::format("{},{},{},{},{}\n", taken_at, feed, time, value,
                         text_cell(problem.feeds[feed].name));
  }
  return table;
}

}  // namespace

// What was used comes before what it gave.
StoreFiles table_files(const Scenario& scenario, const Tables& tables) {
  const Problem& problem = scenario.problem;
  StoreFiles files;
  if (!problem.feeds.empty())
    files.emplace_back("forcing_used.csv", forcing_table(problem, tables.forcing));
  files.emplace_back("gauges.csv", gauge_table(scenario, tables.reports));
  files.emplace_back("balance.csv", balance_table(problem, tables.reports));
  if (!problem.lines.empty())
    files.emplace_back("discharges.csv", discharge_table(problem, tables.reports));
  return files;
}

}  // namespace flood
