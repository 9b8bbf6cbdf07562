#include "ensemble/gauges.hpp"

#include "core/clock.hpp"
#include "input/refuse.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"
#include "output/csv.hpp"
#include "output/overview.hpp"

namespace flood {
namespace {

constexpr std::size_t kDepthColumn = 2;
constexpr std::size_t kLevelColumn = 3;

// The lowest level that at least this share of the members, by weight, do not exceed.
double quantile(const Ensemble& ensemble, const GaugeLevels& gauge, std::size_t report,
                double share) {
  std::vector<std::pair<double, double>> weights;  // after their levels
  for (std::size_t member = 0; member < gauge.members.size(); ++member)
    weights.emplace_back(gauge.members[member][report], ensemble.members[member].weight);
  std::ranges::sort(weights);
  double missing = share * ensemble.weight();
  for (const auto& [level, weight] : weights) {
    missing -= weight;
    if (missing <= 0) return level;
  }
  return weights.back().first;
}

void add_member(const Scenario& scenario, const std::filesystem::path& table,
                std::vector<GaugeLevels>& gauges) {
  const std::vector<TextLine> rows = records_of(read_lines(table), ',');
  if (rows.size() != 1 + gauges.size() * gauges[0].times.size())
    refuse(table.string(), "it does not have the rows that its run wrote");
  for (GaugeLevels& gauge : gauges) {
    gauge.members.emplace_back();
    gauge.warned_at.emplace_back();
  }
  for (std::size_t row = 1; row < rows.size(); ++row) {
    std::string text = rows[row].text;
    std::erase(text, '#');  // of a gauge's name, where it begins no comment
    const std::vector<std::string> cells = cut(text, ',').cells;
    const auto number = [&](std::size_t column) {
      const auto value = column < cells.size() ? parse_number(cells[column]) : std::nullopt;
      if (!value) refuse(rows[row].place, "this row is not as the run wrote it");
      return *value;
    };
    const std::size_t place = (row - 1) % gauges.size();
    GaugeLevels& gauge = gauges[place];
    gauge.members.back().push_back(number(kLevelColumn));
    if (number(kDepthColumn) < kLeastShownDepth) continue;
    gauge.stays_dry = false;
    if (!gauge.warned_at.back() && scenario.warning_levels.contains(place) &&
        number(kLevelColumn) >= scenario.warning_levels.at(place))
      gauge.warned_at.back() = gauge.times[(row - 1) / gauges.size()];
  }
}

// Each row has the first time at which any member reaches the level.
std::string warning_table(const Ensemble& ensemble, std::span<const GaugeLevels> gauges) {
  const Scenario& scenario = ensemble.scenario;
  TimedTable table(scenario, "gauge,warning_level,probability");
  for (const auto& [number, warning_level] : scenario.warning_levels) {
    const GaugeLevels& gauge = gauges[number];
    double earliest = gauge.times.back();
    double weight = 0;
    for (std::size_t member = 0; member < gauge.members.size(); ++member) {
      earliest = std::min(earliest, gauge.warned_at[member].value_or(earliest));
      if (gauge.warned_at[member]) weight += ensemble.members[member].weight;
    }
    if (weight == 0) continue;
    table.add(earliest, fmt::format("{},{},{:.4g}", text_cell(scenario.problem.gauges[number].name),
                                    warning_level, weight / ensemble.weight()));
  }
  return table.text();
}

}  // namespace

std::vector<GaugeLevels> read_gauges(const Ensemble& ensemble) {
  const Problem& problem = ensemble.scenario.problem;
  if (problem.gauges.empty()) return {};
  std::vector<double> times(report_count(problem));
  for (std::size_t report = 0; report < times.size(); ++report)
    times[report] = report_time(problem, report);
  std::vector<GaugeLevels> gauges(problem.gauges.size(), {.times = times, .stays_dry = true});
  for (const Member& member : ensemble.members)
    add_member(ensemble.scenario, member.folder(ensemble.out) / "gauges.csv", gauges);
  for (GaugeLevels& gauge : gauges) {
    for (std::size_t report = 0; report < times.size(); ++report)
      gauge.levels.push_back(quantile(ensemble, gauge, report, 0.5));
  }
  return gauges;
}

StoreFiles gauge_tables(const Ensemble& ensemble, std::span<const GaugeLevels> gauges) {
  const Scenario& scenario = ensemble.scenario;
  TimedTable table(scenario, "gauge,least,median,greatest");
  for (std::size_t report = 0; report < report_count(scenario.problem); ++report) {
    for (std::size_t number = 0; const GaugeLevels& gauge : gauges) {
      table.add(
          gauge.times[report],
          fmt::format("{},{:.6f},{:.6f},{:.6f}", text_cell(scenario.problem.gauges[number++].name),
                      quantile(ensemble, gauge, report, 0), gauge.levels[report],
                      quantile(ensemble, gauge, report, 1)));
    }
  }
  StoreFiles files{{"gauges.csv", table.text()}};
  if (!scenario.warning_levels.empty())
    files.emplace_back("warnings.csv", warning_table(ensemble, gauges));
  return files;
}

}  // namespace flood
