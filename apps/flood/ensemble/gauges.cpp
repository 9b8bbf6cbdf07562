#include "ensemble/gauges.hpp"

#include <fstream>

#include "core/clock.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"
#include "output/csv.hpp"
#include "output/overview.hpp"

namespace flood {
namespace {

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

// The rows of a table that a forecast wrote, each with a time, the cell of a gauge's name, and
// numbers.
class GaugeRows {
 public:
  explicit GaugeRows(const std::filesystem::path& table)
      : path_(table), text_((std::ostringstream() << std::ifstream(table).rdbuf()).str()) {
    if (!text_.starts_with("time,gauge,")) reject();
    at_ = text_.find('\n') + 1;
  }

  // The time and the two numbers after the name, if the next row is this gauge's.
  std::optional<std::array<double, 3>> take(const Gauge& gauge) {
    const std::string_view rest = std::string_view(text_).substr(at_);
    const std::string name = fmt::format(",{},", text_cell(gauge.name));
    const std::string_view time = rest.substr(0, rest.find(','));
    if (!rest.substr(time.size()).starts_with(name)) return std::nullopt;
    const std::string_view after = rest.substr(time.size() + name.size());
    const std::size_t end = after.find('\n');
    const auto cells = split(after.substr(0, end), ",");
    if (end == std::string_view::npos || cells.size() < 2) reject();
    at_ += time.size() + name.size() + end + 1;
    return std::array{number(time), number(cells[0]), number(cells[1])};
  }

  void require_end() const {
    if (at_ != text_.size()) reject();
  }

  [[noreturn]] void reject() const {
    refuse(path_, "it does not have the rows that its run wrote");
  }

 private:
  double number(std::string_view cell) const {
    const auto value = parse_number(cell);
    if (!value) reject();
    return *value;
  }

  std::string path_;
  std::string text_;
  std::size_t at_ = 0;
};

void add_member(const Scenario& scenario, const std::filesystem::path& folder,
                std::vector<GaugeLevels>& gauges) {
  for (GaugeLevels& gauge : gauges) {
    gauge.members.emplace_back();
    gauge.warned_at.emplace_back();
  }
  GaugeRows levels(folder / "gauges.csv");
  for (std::size_t row = 0; row < gauges.size() * gauges[0].times.size(); ++row) {
    const auto numbers = levels.take(scenario.problem.gauges[row % gauges.size()]);
    if (!numbers) levels.reject();
    const auto [time, depth, level] = *numbers;
    GaugeLevels& gauge = gauges[row % gauges.size()];
    gauge.members.back().push_back(level);
    if (depth >= kLeastShownDepth) gauge.stays_dry = false;
  }
  levels.require_end();

  if (scenario.warning_levels.empty()) return;
  GaugeRows warnings(folder / "warnings.csv");
  for (const auto& [gauge, level] : scenario.warning_levels) {
    if (const auto numbers = warnings.take(scenario.problem.gauges[gauge]))
      gauges[gauge].warned_at.back() = numbers->front();
  }
  warnings.require_end();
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
    add_member(ensemble.scenario, member.folder(ensemble.out), gauges);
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
