#include "input/table_dates.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <regex>
#include <set>
#include <utility>

#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/zones.hpp"

namespace flood {
namespace {

[[noreturn]] void refuse_zone(const std::string& place, std::string reason,
                              const SeriesFile& file) {
  throw Doubt{place, std::move(reason), "time_zone",
              file.time_zone.empty() ? "UTC" : file.time_zone};
}

[[noreturn]] void refuse_text(const Row& text, const SeriesFile& file) {
  refuse_zone(text.place,
              fmt::format(R"("{:.60}" leaves the zone of the times in doubt.)", text.cell(0)),
              file);
}

class DateColumn {
 public:
  DateColumn(const Table& table, std::size_t column, std::size_t values, const SeriesFile& file)
      : table_(table),
        file_(file),
        date_(column),
        values_(values),
        clock_(find_clock()),
        half_(find_half()),
        zone_(find_zone()) {}

  // `otherwise` is the zone of rows that have none.
  std::vector<double> read(const std::string& otherwise) const { return read(zone_, otherwise); }

  // Numbers that could be offsets, as a column of -1000 or of 10, may as well be readings. Unless
  // their label says so, they must not change the `seconds` that were read without them.
  void refuse_doubtful_offsets(const std::vector<double>& seconds) const {
    for (std::size_t column = 0; !zone_ && column < table_.width(); ++column) {
      if (!is_spare(column) || is_of_readings(column)) continue;
      const auto is_offset = [&](const std::string& cell) {
        return offset_of(zone_in(cell, offset_unit(column))) || offset_of(zone_in(cell, 60)) ||
               offset_of(zone_in(cell, 1));
      };
      std::set<std::string> cells;  // of summer and winter
      const auto fits = [&](const Row& row) {
        const auto [cell, is_new] = cells.insert(row.cell(column));
        return !is_new || (cells.size() <= 2 && is_offset(*cell));
      };
      if (!std::ranges::all_of(table_.rows, fits)) continue;
      if (offset_of(zone_in(*cells.begin(), offset_unit(column))) && read(column, "") == seconds)
        continue;
      refuse_zone(
          table_.rows[0].place,
          fmt::format(
              R"(column {} could hold offsets from UTC. If it does, label it "UTC offset", with )"
              "(min) or (s) if they are in those. Or else:",
              column + 1),
          file_);
    }
  }

  // The scenario's zone is for files that cannot have named another.
  void require_plain_words() const {
    for (const Row& label : labels()) {
      if (!is_plain(label.cell(0), Subject::kTime)) refuse_text(label, file_);
    }
    if (const auto text = first_unknown_text(table_)) refuse_text(*text, file_);
  }

  std::string zone_in_labels() const {
    std::string zone;
    for (const Row& label : labels()) {
      const std::string named = zone_of(without_plain_words(label.cell(0), Subject::kTime));
      if (named.empty()) continue;
      if (!zone.empty() && named != zone)
        refuse_zone(label.place, fmt::format("the labels name both {} and {}.", zone, named),
                    file_);
      zone = named;
    }
    return zone;
  }

  bool needs_zone(const std::vector<double>& seconds) const { return read("+00:15") != seconds; }

 private:
  std::vector<Row> labels() const {
    std::vector<Row> all;
    for (const Row& header : table_.headers) {
      for (const std::size_t column : {date_, clock_.value_or(date_)})
        all.push_back({header.place, {header.cell(column)}});
    }
    return all;
  }

  bool is_of_readings(std::size_t column) const {
    const std::string label = table_.label(column);
    static const std::regex as_by_a_clock(R"(\+\d\d|-0\d|-1[012](00)?)");
    if (std::regex_match(table_.rows[0].cell(column).substr(0, 9), as_by_a_clock) &&
        bracketed(label).empty())
      return false;
    const auto is_unit = [](const std::string& text) {
      return std::ranges::any_of(kValueMeasures, [&](const Measure* measure) {
        return unit_size(text, *measure).has_value();
      });
    };
    return is_plain(label, Subject::kAnything) || std::ranges::any_of(bracketed(label), is_unit);
  }

  // No earlier row tells which of autumn's two hours a file begins in, but its spacing does.
  std::vector<double> read(std::optional<std::size_t> zones, const std::string& otherwise) const {
    std::vector<double> early = read(zones, otherwise, false, table_.rows.size());
    if (early.size() < 3 || read(zones, otherwise, true, 1)[0] == early[0]) return early;
    std::vector<double> late = read(zones, otherwise, true, early.size());
    const auto gaps_in = [](std::vector<double> times) {
      std::adjacent_difference(times.begin(), times.end(), times.begin());
      return std::set(times.begin() + 1, times.end());
    };
    const std::set<double> gaps = gaps_in(late);
    return *gaps.begin() > 0 && gaps.size() < gaps_in(early).size() ? late : early;
  }

  std::vector<double> read(std::optional<std::size_t> zones, const std::string& otherwise,
                           bool begins_late, std::size_t rows) const {
    DateReader dates(file_.time_zone, file_.date_format, file_.has_own_zone);
    if (begins_late) dates.begin_late();
    const std::optional<double> unit = zones ? offset_unit(*zones) : std::nullopt;
    std::vector<double> seconds;
    seconds.reserve(rows);
    for (const Row& row : std::span(table_.rows).first(rows)) {
      if (!file_.start) refuse_dates_without_start(row.place);
      const std::string zone = zones ? zone_in(row.cell(*zones), unit) : "";
      const Instant instant = dates.read(text_of(row), zone.empty() ? otherwise : zone, row.place);
      seconds.push_back(std::chrono::duration<double>(instant - *file_.start).count());
    }
    return seconds;
  }

  static bool is_half_of_day(const std::string& cell) {
    static const std::regex half(R"([AP]\.?M\.?)", std::regex::icase);
    return cell.size() < 5 && std::regex_match(cell, half);
  }

  // In a column of zones. A bare number there counts east of UTC, in hours if it has no `unit`.
  static std::string zone_in(const std::string& cell, std::optional<double> unit) {
    const std::optional<double> number = parse_number(cell);
    if (number && (unit || std::abs(*number) <= 14)) {
      const double minutes = std::abs(*number) * unit.value_or(3600) / 60;
      if (minutes > 14 * 60 || std::fmod(minutes, 15) != 0) return cell + "?";
      return offset_text(std::chrono::minutes(std::lround(std::copysign(minutes, *number))));
    }
    std::string zone = zone_of(cell);
    if (!zone.empty() || cell.empty()) return zone;
    const bool is_unsigned = std::isdigit(cell[0] & 0xff) != 0;
    // 600 could be minutes, or six hours.
    if (number && cell.size() != (is_unsigned ? 4 : 5)) return cell + "?";
    return is_unsigned ? "+" + cell : cell;
  }

  std::string text_of(const Row& row) const {
    std::string text = row.cell(date_);
    if (clock_ && !row.cell(*clock_).empty()) text += " " + row.cell(*clock_);
    return half_ && is_half_of_day(row.cell(*half_)) ? text + " " + row.cell(*half_) : text;
  }

  // Of AM and PM. A flag may read so too, so one that stands apart must hold nothing else.
  std::optional<std::size_t> find_half() const {
    const std::size_t next = clock_.value_or(date_) + 1;
    if (any_cell(next, is_half_of_day)) return next;
    for (std::size_t column = 0; column < table_.width(); ++column) {
      if (!any_cell(column, std::not_fn(is_half_of_day))) return column;
    }
    return std::nullopt;
  }

  // As 9am, 09h00, 09.00 or 0900. Those need a date_format, and a refusal says so.
  bool holds_other_clock(std::size_t column) const {
    static const std::regex clock(
        R"(\d\d?([.:]\d\d)? ?[ap]\.?m\.?|\d\d? ?h ?\d\d|[012]\d\.?[0-5]\d)", std::regex::icase);
    const auto is_clock = [](const std::string& cell) {
      return cell.size() < 12 && std::regex_match(cell, clock);
    };
    const auto is_no_reading = [](const std::string& cell) {
      return cell[0] == '0' || !parse_number(cell);
    };
    static const std::regex of_a_number(R"(\b(station|stn|site|gauge|gage|id|no|nr|number|code)\b)",
                                        std::regex::icase);
    const auto varies = [&](const std::string& cell) {
      return cell != table_.rows[0].cell(column);
    };
    if (table_.has_label(column, of_a_number) && !any_cell(column, varies)) return false;
    return column != values_ && !any_cell(column, std::not_fn(is_clock)) &&
           any_cell(column, is_no_reading);
  }

  bool any_cell(std::size_t column, const auto& test) const {
    return std::ranges::any_of(table_.rows, [&](const Row& row) { return test(row.cell(column)); });
  }

  std::optional<std::size_t> find_clock() const {
    if (any_cell(date_ + 1, looks_like_clock_time)) return date_ + 1;
    static const std::regex time_of_day(
        R"(.*\d[ T_-]+(?!00?:?00(:?00)?(?![\d:]))\d\d?:?\d\d.*|\d{10,})");
    const auto has_clock = [](const std::string& cell) {
      return std::regex_match(cell.substr(0, 60), time_of_day);
    };
    if (any_cell(date_, has_clock)) return std::nullopt;
    static const std::regex clock(R"(^(time|hours?|hr|hh ?mm|clock|(uhr)?zeit|heure|hora|tijd)\b)",
                                  std::regex::icase);
    std::optional<std::size_t> found;
    for (std::size_t column = 0; column < table_.width(); ++column) {
      const bool is_labelled =
          table_.has_label(column, clock) && !table_.has_label(column, zone_label());
      if (column == date_ || any_cell(column, looks_like_date)) continue;
      if (!is_labelled && !any_cell(column, looks_like_clock_time) && !holds_other_clock(column))
        continue;
      if (found) {
        refuse(table_.rows[0].place,
               "columns {} and {} could both hold the clock time. Put it right after the date.",
               *found + 1, column + 1);
      }
      found = column;
    }
    return found;
  }

  static const std::regex& zone_label() {
    static const std::regex label(R"((time|zeit) ?zone|\btz|(utc|gmt|zone|time) ?(off|diff)|)"
                                  R"((off(set)?|diff\w*) (from |to )?(utc|gmt))",
                                  std::regex::icase);
    return label;
  }

  static bool is_zone(const std::string& cell) {
    static const std::regex start(R"([A-Za-z].*|[-+]\d\d?:\d\d|(\+[01]|-0)\d(00|30|45))");
    if (cell.size() > 40 || !std::regex_match(cell, start)) return false;
    const bool is_word =
        cell.find('/') == std::string::npos && std::ranges::any_of(cell, ::islower);
    return looks_like_zone(cell) || offset_of(cell) || (!is_word && !zone_of(cell).empty());
  }

  // The column after the time and its AM or PM.
  std::size_t next_column() const {
    const std::size_t next = clock_ == date_ + 1 ? date_ + 2 : date_ + 1;
    return any_cell(next, is_half_of_day) ? next + 1 : next;
  }

  bool is_spare(std::size_t column) const {
    return column != date_ && column != clock_ && column != values_;
  }

  // A flag may read "EST" or "WET", so any other column counts only if all of it is zones.
  std::optional<std::size_t> find_zone() const {
    if (is_spare(next_column()) && any_cell(next_column(), is_zone)) return next_column();
    if (file_.has_own_zone) return std::nullopt;
    for (std::size_t column = 0; column < table_.width(); ++column) {
      const auto has_zone = [&](const Row& row) { return is_zone(row.cell(column)); };
      if (is_spare(column) &&
          (table_.has_label(column, zone_label()) || std::ranges::all_of(table_.rows, has_zone)))
        return column;
    }
    return std::nullopt;
  }

  // The size in seconds that a column's label gives to its offsets.
  std::optional<double> offset_unit(std::size_t column) const {
    for (const Row& header : table_.headers) {
      const std::vector<Mention> units = units_in(header.cell(column), kTimes);
      if (!units.empty()) return units[0].size;
    }
    return std::nullopt;
  }

  const Table& table_;
  const SeriesFile& file_;
  std::size_t date_;
  std::size_t values_;
  std::optional<std::size_t> clock_;
  std::optional<std::size_t> half_;
  std::optional<std::size_t> zone_;
};

// As time_utc beside time_local: the same times again, with the zone that these lack.
void refuse_other_clock(const Table& table, std::size_t column, std::size_t values,
                        const SeriesFile& file, const std::vector<double>& seconds) {
  static const std::regex other_moment(R"(\b(end|to|until|issued?|run|created|updated)\b)",
                                       std::regex::icase);
  for (std::size_t other = 0; other < table.width(); ++other) {
    const auto has_date = [&](const Row& row) { return looks_like_date(row.cell(other)); };
    if (other == column || !std::ranges::all_of(table.rows, has_date) ||
        table.has_label(other, other_moment))
      continue;
    const DateColumn dates(table, other, values, file);
    const std::string zone = dates.zone_in_labels();
    if (zone.empty() || dates.read(zone) == seconds) continue;
    refuse_zone(table.rows[0].place,
                fmt::format(R"(column {} gives other times than column {} does in "{}".)",
                            other + 1, column + 1, file.time_zone),
                file);
  }
}

}  // namespace

std::vector<double> seconds_of_dates(const Table& table, std::size_t column, std::size_t values,
                                     const SeriesFile& file) {
  const DateColumn dates(table, column, values, file);
  if (file.has_own_zone) return dates.read("");
  const std::string labelled = dates.zone_in_labels();
  std::vector<double> seconds = dates.read(labelled);
  if (!dates.needs_zone(seconds)) return seconds;
  dates.refuse_doubtful_offsets(seconds);
  if (labelled.empty()) {
    refuse_other_clock(table, column, values, file, seconds);
    dates.require_plain_words();
  }
  // It may say that the zone changes there.
  if (const Row* prose = first_prose_among_rows(table)) refuse_text(*prose, file);
  return seconds;
}

double time_origin(const Table& table, const SeriesFile& file) {
  static const std::regex since(R"((\d[ -]?)?([A-Za-z]+)[)\] ]+(?:(since|seit)|after|from|ab) +()"
                                R"(\d{1,4}[-/.][^,;)\]]*[^,;)\] ]))",
                                std::regex::icase);
  if (!file.start) return 0;
  std::vector<Row> texts = table.notes;
  for (const Row& header : table.headers)
    texts.push_back({header.place, {header.cell(table.time_column)}});
  std::optional<double> origin;
  for (const Row& row : texts) {
    const std::string text = row.cell(0).substr(0, 1000);
    std::smatch found;
    // "6 hours after" is an amount, and no unit.
    if (!std::regex_search(text, found, since) || found[1].matched ||
        !looks_like_date(found.str(4)) ||
        !(unit_size(found.str(2), kTimes) || labels_time(found.str(2))))
      continue;
    const auto seconds_in = [&](const std::string& zone) {
      const Instant epoch =
          DateReader(zone, file.date_format, file.has_own_zone).read(found.str(4), "", row.place);
      return std::chrono::duration<double>(epoch - *file.start).count();
    };
    const bool is_start = file.time_zone.empty() && seconds_in("UTC") == 0;
    const double seconds = is_start ? 0 : seconds_in(file.time_zone);
    const bool is_title = std::cmp_less(&row - texts.data(), table.notes.size());
    if (is_title && !found[3].matched && seconds != 0) {
      refuse(
          row.place,
          R"(the times may count from {0}, which is not the start. If they do, write "since {0}". )"
          "If not, take that out of this line.",
          found.str(4));
    }
    if (origin && origin != seconds) refuse(row.place, "the times count from two dates. Keep one.");
    origin = seconds;
  }
  return origin.value_or(0);
}

}  // namespace flood
