#include "input/date_parts.hpp"

#include <algorithm>
#include <map>

#include "input/dates.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

enum Part : std::uint8_t { kYear, kMonth, kDay, kDate, kDayOfYear, kHour, kMinute, kSecond };

struct Parts {
  std::map<Part, std::size_t> columns;
  std::string rest;  // of their labels, which may name a zone

  bool has(Part part) const { return columns.contains(part); }
  bool are_whole() const { return has(kDate) || (has(kYear) && has(kMonth) && has(kDay)); }
  bool take(std::size_t column) const {
    return std::ranges::any_of(columns, [&](const auto& one) { return one.second == column; });
  }
};

Parts parts_in(const std::vector<std::string>& labels) {
  static const std::vector<std::regex> names = [] {
    std::vector<std::regex> all;
    for (const char* words :
         {"year|yr|yy|yyyy|jahr|jaar|año|ano|année|annee", "month|mon?|mm|mn|monat|maand|mes|mois",
          "day|dy|dd?|da|tag|dag|día|dia|jour", "yyyymmdd|ymd|jjjjmmtt|date|datum|fecha",
          "doy|jday|julian", "hour|hr|hh|stunde|uur|hora|heure", "minute|min?|mm|mn",
          "second|sec|ss"})
      all.emplace_back(fmt::format(R"((?:{})([ _(\[].*)?)", words), std::regex::icase);
    return all;
  }();
  Parts parts;
  for (std::size_t column = 0; column < labels.size(); ++column) {
    const std::string label = labels[column].substr(0, 60);
    // "mm" and "min" are minutes only right after the hour.
    for (const Part part : {kSecond, kMinute, kYear, kMonth, kDay, kDate, kDayOfYear, kHour}) {
      const auto before = parts.columns.find(part == kSecond ? kMinute : kHour);
      if (part > kHour && (before == parts.columns.end() || before->second + 1 != column)) continue;
      if (parts.has(part) || (part < kHour && parts.are_whole())) continue;  // as DD, a direction
      std::smatch found;
      if (!std::regex_match(label, found, names[part])) continue;
      parts.columns[part] = column;
      if (parts.rest.find(found.str(1)) == std::string::npos) parts.rest += found.str(1);
      break;
    }
  }
  return parts;
}

// Where a row's numbers spell a day, whatever their labels.
std::optional<std::size_t> unlabelled_day(const Row& row) {
  static const std::regex day(
      R"((19|20)\d\d([01]\d[0-3]\d,.*|,\d\d?,\d\d?)|\d\d?,\d\d?,(19|20)\d\d)");
  for (std::size_t at = 0; at < row.cells.size(); ++at) {
    if (std::regex_match(
            fmt::format("{:.9},{:.9},{:.9}", row.cell(at), row.cell(at + 1), row.cell(at + 2)),
            day))
      return at;
  }
  return std::nullopt;
}

// Whatever is no date then is refused when the dates are read.
std::string date_in(const Row& row, const Parts& parts) {
  static const std::regex no_decimals(R"([.,]0{1,9}$)");
  const auto cell = [&](Part part) {
    const std::string text = parts.has(part) ? row.cell(parts.columns.at(part)) : "0";
    return fmt::format("{:0>2}", text.empty() ? "??" : std::regex_replace(text, no_decimals, ""));
  };
  std::string day = fmt::format("{}-{}-{}", cell(kYear), cell(kMonth), cell(kDay));
  if (parts.has(kDate)) {
    day = cell(kDate);
    if (day.size() == 8)
      day = fmt::format("{}-{}-{}", day.substr(0, 4), day.substr(4, 2), day.substr(6));
  }
  if (looks_like_clock_time(cell(kHour))) return fmt::format("{} {}", day, cell(kHour));
  return fmt::format("{} {}:{}:{}", day, cell(kHour), cell(kMinute), cell(kSecond));
}

}  // namespace

bool labels_parts_of_date(const std::vector<std::string>& labels) {
  const Parts parts = parts_in(labels);
  return parts.are_whole() && parts.columns.size() > 1;
}

void join_parts_of_date(Table& table) {
  if (table.dated || table.headers.empty()) return;
  const auto whole = std::ranges::find_if(table.headers, labels_parts_of_date, &Row::cells);
  const Row& header = whole == table.headers.end() ? table.headers[0] : *whole;
  Parts parts = parts_in(header.cells);
  const std::vector<std::string>& first = table.rows[0].cells;
  if (const auto day = unlabelled_day(table.rows[0]);
      day && !parts.are_whole() && parts.take(table.time_column))
    parts.columns[kDayOfYear] = *day;
  // Short of a whole date, "mm" is rather rain, and "dd" a direction.
  const auto is_of_day = [&](const auto& one) {
    static const std::regex other_meaning("^(m[mn]|d[da]?)(?![a-z])", std::regex::icase);
    return one.first < kHour && one.second != table.time_column &&
           parse_number(table.rows[0].cell(one.second)) &&
           (parts.are_whole() || !std::regex_search(header.cell(one.second), other_meaning));
  };
  const auto clock = std::ranges::find_if(first, looks_like_clock_time);
  if (clock != first.end() && parts.columns.try_emplace(kHour, clock - first.begin()).second)
    parts.rest += " " + header.cell(parts.columns[kHour]);
  if (std::ranges::none_of(parts.columns, is_of_day) && !(parts.has(kDate) && parts.has(kHour)))
    return;
  const bool has_own_times =
      !parts.take(table.time_column) && labels_time(header.cell(table.time_column));
  if (has_own_times || !parts.are_whole()) {
    // Times that go on rising from one day to the next are not those of a clock.
    const auto changes_day = [&](const auto& one) {
      return is_of_day(one) && table.rows[0].cell(one.second) != table.rows.back().cell(one.second);
    };
    static const std::regex elapsed("elapsed|lead|since", std::regex::icase);
    if (table.has_label(table.time_column, elapsed) || (has_own_times && parts.has(kHour)) ||
        std::ranges::any_of(parts.columns, changes_day))
      return;
    refuse(
        header.place,
        R"("{:.60}" and "{:.60}" seem to be parts of a date. Label its columns year, month, day, hour and minute. If the times count from the start, label them as in "elapsed [h]".)",
        header.cell(parts.columns.begin()->second), header.cell(table.time_column));
  }
  table.dated = true;
  table.time_column = std::ranges::min_element(parts.columns, {}, [](const auto& one) {
                        return one.second;
                      })->second;
  const auto put = [&](Row& row, const std::string& text) {
    for (const auto& [part, column] : parts.columns) {
      if (column < row.cells.size()) row.cells[column] = column == table.time_column ? text : "";
    }
  };
  for (Row& row : table.rows) put(row, date_in(row, parts));
  for (Row& row : table.headers) {
    // A row of units may name the zone under the hour.
    const std::string under_hour = parts.has(kHour) ? row.cell(parts.columns[kHour]) : "";
    put(row, &row == &header                     ? "time" + parts.rest
             : parts_in({under_hour}).has(kHour) ? ""
                                                 : under_hour);
  }
}

}  // namespace flood
