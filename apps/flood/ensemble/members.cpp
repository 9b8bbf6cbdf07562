#include "ensemble/members.hpp"

#include <regex>
#include <set>

#include "input/mistakes.hpp"
#include "input/refuse.hpp"
#include "input/series_checks.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

struct Header {
  std::size_t line;
  char separator;
  std::vector<std::string> labels;
};

// Lines above it are a title.
Header find_header(std::span<const TextLine> lines, const std::string& path) {
  for (std::size_t line = 0; line < lines.size(); ++line) {
    for (const char separator : {',', ';', '\t'}) {
      const std::vector<std::string> labels = cut(lines[line].text, separator).cells;
      if (std::ranges::find(labels, "name", lower_case) == labels.end()) continue;
      for (std::set<std::string> seen; const std::string& label : labels) {
        if (!label.empty() && !seen.insert(lower_case(label)).second)
          refuse(lines[line].place, "two columns are \"{}\". Delete one.", label);
      }
      return {line, separator, labels};
    }
  }
  refuse(path,
         "found no line of labels with a column \"name\". Begin with one such as "
         "name,inflow.factor,level.offset");
}

// As TOML has it. A comma is a decimal one only between semicolons.
std::string value_of(const std::string& cell, char separator) {
  const std::optional<double> number = parse_number(cell);
  if (number && (separator == ';' || cell.find(',') == std::string::npos))
    return fmt::to_string(*number);
  const std::string word = lower_case(cell);
  return word == "true" || word == "false" ? word : cell;
}

bool is_for_people(const std::string& label) {
  static const std::regex words("(note|remark|comment|description)s?", std::regex::icase);
  return std::regex_match(label, words);
}

std::vector<std::size_t> columns_of_values(const Header& header) {
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < header.labels.size(); ++column) {
    const std::string& label = header.labels[column];
    if (lower_case(label) != "name" && !is_for_people(label)) columns.push_back(column);
  }
  return columns;
}

// "#2,1.4" may be the member #2, or the member 2 that is to be left out.
void refuse_member_as_note(const TextLine& row, const Header& header) {
  const std::vector<std::string> cells = cells_in(row.text, header.separator);
  const bool has_gap = cells.empty() || cells[0].starts_with("# ") || cells[0].starts_with("##");
  if (cells.size() < header.labels.size() || (has_gap && !parse_number(trimmed(cells[0], "# "))))
    return;
  refuse(
      row.place,
      R"("{:.60}" could name a member or begin a note. Take the # out of a name, or begin the note with "# note:".)",
      cells[0]);
}

Member member_in(const TextLine& row, const CutLine& line, const Header& header) {
  if (line.written < header.labels.size()) {
    refuse(row.place,
           "this row has {} of {} columns. Give it all, with an empty one where the scenario's own "
           "value is to stay. A note begins with #.",
           line.written, header.labels.size());
  }
  Member member;
  for (std::size_t column = 0; column < std::max(line.cells.size(), header.labels.size());
       ++column) {
    const std::string cell = column < line.cells.size() ? line.cells[column] : "";
    const std::string label = column < header.labels.size() ? header.labels[column] : "";
    const std::string value = value_of(cell, header.separator);
    if (lower_case(label) == "name") {
      member.name = cell;
    } else if (lower_case(label) == "weight") {
      member.weight = value.find(',') == std::string::npos ? parse_number(value).value_or(0) : 0;
      if (member.weight <= 0) refuse(row.place, "a weight is a number above 0, not \"{}\"", cell);
    } else if (label.empty() && !cell.empty()) {
      refuse(row.place,
             "\"{}\" is in column {}, which has no label. Between commas, write 1.5 and not 1,5.",
             cell, column + 1);
    } else if (!cell.empty() && !is_for_people(label)) {
      member.settings.push_back({label, value, fmt::format("{}: {}", row.place, label)});
    }
  }
  if (member.name.empty() || member.name[0] == '.' || member.name.find('/') != std::string::npos) {
    refuse(row.place,
           "\"{}\" cannot name a member's folder. Give a name with no / and no . in front.",
           member.name);
  }
  if (lower_case(member.name) == "total" || lower_case(member.name) == "sum")
    refuse(row.place, "this row seems to add the others up. Delete it, or give it another name.");
  return member;
}

// What all members must have alike.
auto frame_of(const Scenario& scenario) {
  const Problem& problem = scenario.problem;
  const Placement& map = scenario.placement;
  std::vector<std::tuple<std::string, Index, Index>> gauges;
  gauges.reserve(problem.gauges.size());
  for (const Gauge& gauge : problem.gauges)
    gauges.emplace_back(gauge.name, gauge.row, gauge.column);
  return std::tuple(problem.grid(), map.west, map.north, map.cell_width, scenario.start,
                    problem.start_time, problem.duration, problem.gauge_every,
                    problem.arrival_depth, gauges, scenario.warning_levels);
}

}  // namespace

std::vector<Member> read_members(const std::filesystem::path& table,
                                 const std::vector<Setting>& common) {
  const std::vector<TextLine> lines = read_lines(table);
  const Header header = find_header(lines, table);
  Mistakes mistakes;
  std::vector<Member> members;
  std::set<std::string> names;
  Table numbers{.separator = header.separator};
  for (const TextLine& row :
       records_of(std::span(lines).subspan(header.line + 1), header.separator)) {
    const CutLine line = cut(row.text, header.separator);
    if (line.cells.empty()) mistakes.attempt([&] { refuse_member_as_note(row, header); });
    if (line.cells.empty() || line.cells == header.labels) continue;
    numbers.rows.push_back({row.place, line.cells});
    mistakes.attempt([&] {
      Member& member = members.emplace_back(member_in(row, line, header));
      member.settings.insert(member.settings.begin(), common.begin(), common.end());
      if (!names.insert(lower_case(member.name)).second)
        refuse(row.place, "there is already a member named \"{}\"", member.name);
    });
  }
  mistakes.attempt([&] { refuse_thousands(numbers, columns_of_values(header)); });
  mistakes.refuse_if_any();
  if (members.empty()) refuse(table.string(), "add a row for each member below the labels");
  return members;
}

Scenario read_scenarios(const std::filesystem::path& file, std::span<const Member> members) {
  Mistakes mistakes;
  std::optional<Scenario> first;
  for (const Member& member : members) {
    mistakes.attempt([&] {
      Scenario scenario = read_scenario({.file = file, .settings = member.settings});
      if (!first) return void(first = std::move(scenario));
      std::ranges::copy(scenario.files, std::back_inserter(first->files));
      if (frame_of(scenario) == frame_of(*first)) return;
      refuse("member " + member.name,
             "all members must have the same cells, start, duration, arrival_depth, gauges and "
             "gauge_every. Set those in the scenario.");
    });
  }
  mistakes.refuse_if_any();
  return std::move(*first);
}

}  // namespace flood
