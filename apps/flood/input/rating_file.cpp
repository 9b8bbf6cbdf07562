#include "input/rating_file.hpp"

#include <array>
#include <regex>

#include "input/refuse.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

constexpr const char* kExample = "level (m), discharge (m3/s)";

// The size of the unit, if any, in a column's label, which must be `name` with at most a unit in
// brackets.
std::optional<double> unit_of(const std::string& label, const char* name, const Measure& measure,
                              const TextLine& line) {
  const std::regex form(fmt::format(R"(\s*{}\s*([(\[](.+)[)\]])?\s*)", name), std::regex::icase);
  std::smatch parts;
  if (label.size() > 200 || !std::regex_match(label, parts, form)) {
    refuse(line.place,
           "\"{:.60}\" is neither a number nor the label \"{}\". A rating's header is such as "
           "\"{}\", and its levels count from the terrain's datum.",
           label, name, kExample);
  }
  if (!parts[2].matched) return std::nullopt;
  const std::string unit = parts.str(2);
  if (const auto of_us = unit.starts_with("US ") ? unit_size(unit.substr(3), kFlows) : std::nullopt;
      of_us && &measure == &kFlows)
    return of_us;
  const std::optional<double> size = unit_size(unit, measure);
  if (!size) refuse(line.place, "\"{}\" is no known unit of {}", unit, name);
  if (const std::string doubt = doubt_about(unit, measure); !doubt.empty())
    refuse(line.place, "{} {}", doubt,
           &measure == &kFlows ? fmt::format("Put that in the label, or else \"US {}\".", unit)
                               : "Then take the datum out of the label.");
  return size;
}

}  // namespace

Series read_rating(const std::string& path) {
  Series curve;
  std::array<std::optional<double>, 2> units;
  bool has_header = false;
  bool has_comment = false;
  for (const TextLine& line : read_lines(path)) {
    const CutLine row = cut(line.text, ',');
    const std::vector<std::string>& cells = row.cells;
    if (!row.comment.empty()) {
      if (!curve.times.empty())
        refuse(
            line.place,
            "a comment among a rating's rows could change their units. Move it above the header.");
      has_comment = true;
    }
    if (cells.empty()) continue;
    if (cells.size() != 2) {
      refuse(line.place,
             "a rating's row has a level and a discharge, with a comma between them and no other");
    }
    if (!has_header && curve.times.empty() && !parse_number(cells[0])) {
      has_header = true;
      units = {unit_of(cells[0], "level", kHeights, line),
               unit_of(cells[1], "discharge", kFlows, line)};
      continue;
    }
    if (!(units[0] && units[1]) && (has_comment || units[0] || units[1])) {
      refuse(path,
             "a comment or a single unit leaves this rating in doubt. Give it a header with both "
             "units, such as \"{}\".",
             kExample);
    }
    const auto number = [&](std::size_t column) {
      const std::optional<double> value = parse_number(cells[column]);
      if (!value || cells[column].find(',') != std::string::npos)
        refuse(line.place, "\"{:.60}\" is not a number", cells[column]);
      return *value * units[column].value_or(1);
    };
    const double level = number(0);
    const double discharge = number(1);
    if (discharge < 0) refuse(line.place, "a rating's discharge cannot be negative");
    if (!curve.times.empty() && (level <= curve.times.back() || discharge < curve.values.back()))
      refuse(line.place, "a rating's levels must rise, and its discharges must not fall");
    curve.times.push_back(level);
    curve.values.push_back(discharge);
  }
  if (curve.times.size() < 2 || curve.values.back() == 0)
    refuse(path, "a rating needs two or more rows of \"{}\", with some discharge", kExample);
  return curve;
}

}  // namespace flood
