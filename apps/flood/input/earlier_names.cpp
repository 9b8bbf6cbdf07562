#include "input/earlier_names.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>

#include "core/updates.hpp"
#include "input/refuse.hpp"
#include "input/table_lines.hpp"

namespace flood {
namespace {

using Names = std::vector<std::string>;

// A table marks a name that a spreadsheet would take for a formula.
std::string plain(std::string_view name) { return std::string(trimmed(name, "' \t\r\n")); }

// Those of the first report.
Names names_in(const std::filesystem::path& path, const std::string& label) {
  std::vector<TextLine> lines;
  std::ifstream file(path);
  for (std::string text; std::getline(file, text);) lines.push_back({path.string(), text});
  const std::vector<TextLine> records = records_of(lines, ',');
  if (records.size() < 2) return {};
  const Names labels = cells_in(records[0].text, ',');
  const auto column = static_cast<std::size_t>(std::ranges::find(labels, label) - labels.begin());
  const Names first = cells_in(records[1].text, ',');
  Names names;
  for (const TextLine& record : std::span(records).subspan(1)) {
    const Names cells = cells_in(record.text, ',');
    if (cells.size() <= column || cells[0] != first[0]) break;
    names.push_back(plain(cells[column]));
  }
  return names;
}

void require_names(const std::filesystem::path& path, const std::string& label,
                   const auto&... kinds) {
  Names names;
  const auto add = [&](const auto& all) {
    for (const auto& one : all) names.push_back(plain(one.name));
  };
  (add(kinds), ...);
  const Names earlier = names_in(path, label);
  if (earlier == names) return;
  refuse(path.string(),
         "it has the {0}s [{1}], and the scenario [{2}]. The saved readings go by their order, so "
         "none may have been added, removed, renamed or moved up since this job began. Restore "
         "them, or start again with a new "
         "--dir",
         label, fmt::join(earlier, ", "), fmt::join(names, ", "));
}

}  // namespace

void require_earlier_names(const Problem& problem, const std::filesystem::path& folder) {
  // After a crash, this machine may have taken over with a disk of its own.
  if (!exists(folder / "gauges.csv")) {
    tell(
        {fmt::format("{} has no earlier tables, so the gauges, lines and structures are taken to "
                     "be those with which this job began",
                     folder.string())});
    return;
  }
  require_names(folder / "gauges.csv", "gauge", problem.gauges);
  require_names(folder / "discharges.csv", "line", problem.lines);
  require_names(folder / "structures.csv", "structure", problem.levees, problem.pipes,
                problem.breaches);
}

}  // namespace flood
