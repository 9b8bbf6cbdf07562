#include "cli/status/stencil_account.hpp"

#include <fmt/core.h>

#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr std::size_t kMostRows = 16;
constexpr std::size_t kSlowestShown = 5;

struct Column {
  std::string_view title;
  int decimals = 1;
};

// The first ten add up to 100%.
constexpr std::array<Column, 13> kColumns{{{"useful"},
                                           {"twice"},
                                           {"idle"},
                                           {"packing"},
                                           {"planning"},
                                           {"waiting"},
                                           {"saving"},
                                           {"restoring"},
                                           {"outside"},
                                           {"rest"},
                                           {"agent,s", 2},
                                           {"sent,MB"},
                                           {"cell,ns", 3}}};

using Figures = std::array<double, kColumns.size()>;

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

std::string line(std::string_view label, auto cell_text) {
  std::string text = fmt::format("\n  {:<16}", label);
  for (std::size_t column = 0; column < kColumns.size(); ++column) {
    text += fmt::format(" {:>{}}", cell_text(column),
                        std::max<std::size_t>(kColumns.at(column).title.size(), 5));
  }
  return text;
}

std::string line_of_figures(std::string_view label, const Figures& figures) {
  return line(label, [&](std::size_t column) {
    return fmt::format("{:.{}f}", figures.at(column), kColumns.at(column).decimals);
  });
}

}  // namespace

struct StencilAccount::Row {
  std::string name;
  double busy = 0;  // the others wait for the machine that has most of this
  Figures figures{};
};

void StencilAccount::observe(const AgentReport& report) {
  if (report.cell_holders == 0) return;
  Machine& machine = machines_[report.member.id];
  machine = {report.member.name, report.spent, report.cell_holders, report.agent_cpu,
             std::max(machine.bytes_sent, report.bytes_sent)};
}

StencilAccount::Row StencilAccount::row_of(const Machine& machine, Duration elapsed) {
  const TimeSpent& spent = machine.spent;
  const core::Effort& effort = spent.effort;
  const auto percent = [&](Duration part) {
    return 100 * ratio(std::max(seconds(part), 0.0), seconds(elapsed) * machine.cell_holders);
  };
  const auto cells = static_cast<double>(effort.useful_cells + effort.repeated_cells);
  const double stepping = percent(effort.stepping);
  const double on_cores =
      stepping *
      std::clamp(ratio(seconds(effort.stepping_cpu), seconds(effort.stepping_cores)), 0.0, 1.0);
  const double twice = on_cores * ratio(static_cast<double>(effort.repeated_cells), cells);
  const Duration busy = effort.stepping + effort.packing + effort.planning;
  return {machine.name,
          percent(busy),
          {on_cores - twice, twice, stepping - on_cores, percent(effort.packing),
           percent(effort.planning), percent(effort.waiting), percent(spent.saving),
           percent(spent.restoring),
           percent(spent.total - busy - effort.waiting - spent.saving - spent.restoring),
           std::max(100 - percent(spent.total), 0.0), seconds(machine.agent_cpu),
           static_cast<double>(machine.bytes_sent) / 1e6,
           ratio(seconds(effort.stepping_cpu) * 1e9, cells)}};
}

std::string StencilAccount::table(Duration elapsed) const {
  std::vector<Row> rows;
  rows.reserve(machines_.size());
  for (const auto& [id, machine] : machines_) rows.push_back(row_of(machine, elapsed));

  std::string text = fmt::format("where each machine's {:.1f} s went, in %:", seconds(elapsed));
  text += line("machine", [](std::size_t column) { return kColumns.at(column).title; });
  std::ranges::sort(rows, {}, [](const Row& row) { return std::pair(row.name.size(), row.name); });
  if (rows.size() > kMostRows) {
    Figures median{};
    for (std::size_t column = 0; column < median.size(); ++column) {
      const auto figure = [&](const Row& row) { return row.figures.at(column); };
      const auto middle = rows.begin() + std::ssize(rows) / 2;
      std::ranges::nth_element(rows, middle, {}, figure);
      median.at(column) = figure(*middle);
    }
    text += line_of_figures(fmt::format("median of {}", rows.size()), median);
    std::ranges::sort(rows, std::greater(), &Row::busy);
    rows.resize(kSlowestShown);
    for (Row& row : rows) row.name.insert(0, "slowest: ");
  }
  for (const Row& row : rows) text += line_of_figures(row.name, row.figures);
  return text +
         "\n  (useful, twice: cells stepped by their owner, and by a neighbour too; idle: cores "
         "idle or taken while stepping;\n   outside: the program's other code; rest: starting, "
         "ending, lost; cell,ns: of one core)";
}

}  // namespace polder
