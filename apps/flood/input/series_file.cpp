#include "input/series_file.hpp"

#include <algorithm>
#include <cmath>
#include <regex>

#include "input/column_units.hpp"
#include "input/missing_marks.hpp"
#include "input/refuse.hpp"
#include "input/table_file.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

// In metres. The greatest tide has half this range.
constexpr double kGreatestLevelJump = 30;
constexpr double kGreatestReading = 1e8;

class SeriesReader {
 public:
  SeriesReader(const SeriesFile& file, const Quantity& quantity)
      : file_(file),
        quantity_(quantity),
        shared_table_(read_table(file.path)),
        table_(*shared_table_),
        rows_(table_.rows) {
    if (rows_.empty() && table_.notes.empty()) refuse(file.path, "the file is empty");
    if (rows_.empty()) {
      refuse(table_.notes[0].place,
             "found no row with a time and a {} as a plain number, up to \"{:.60}\". A time is a "
             "number of seconds from the start, or "
             "a date such as 2024-01-31 18:00. A clock time needs its date. Leave out thousands "
             "separators.",
             quantity.name, table_.notes[0].cell(0));
    }
    column_ = choose_column();
  }

  Series read(double from, double duration) const {
    Series series{.between = quantity_.between};
    DateReader dates(file_.time_zone, file_.date_format);
    for (const Row& row : rows_) {
      series.times.push_back(table_.dated ? seconds_in(row, dates)
                                          : number_in(row, table_.time_column, "time"));
      series.values.push_back(number_in(row, column_, quantity_.name));
      check_other_cells(row);
    }
    refuse_thousands();
    refuse_marks(series.values);

    const auto unit = file_.unit ? file_.unit : value_unit(table_, column_, quantity_);
    for (double& value : series.values) value *= unit.value_or(1);
    std::optional<double> seconds = table_.dated ? 1 : file_.time_unit;
    if (!seconds) seconds = time_unit(table_, quantity_);
    // To the microsecond, so that 0.1 h is 360 s and no less.
    for (double& time : series.times) {
      if (seconds.value_or(1) != 1) time = std::round(time * *seconds * 1e6) / 1e6;
    }
    check_rows(series);
    check_span(series, from, duration, seconds.has_value());
    return series;
  }

 private:
  std::size_t choose_column() const {
    if (const auto* label = std::get_if<std::string>(&file_.column)) return find_label(*label);
    if (const auto* number = std::get_if<std::size_t>(&file_.column)) {
      if (*number - 1 == table_.time_column) {
        refuse(rows_[0].place, "column {} holds the times. Columns count from 1.", *number);
      }
      return *number - 1;
    }
    const std::size_t width = table_.width();
    // The next that is in use, and not one of text with a label or beside a date.
    for (std::size_t column = table_.time_column + 1; column < width; ++column) {
      const auto holds_number = [&](const Row& row) { return !!parse_number(row.cell(column)); };
      const auto is_filled = [&](const Row& row) { return !row.cell(column).empty(); };
      const bool labelled = std::ranges::any_of(table_.headers, is_filled);
      const bool filled = std::ranges::any_of(rows_, is_filled);
      const bool is_text = filled && std::ranges::none_of(rows_, holds_number);
      if (is_text ? !(labelled || table_.dated) : labelled || filled) return column;
    }
    return table_.time_column > 0 ? table_.time_column - 1 : 1;
  }

  std::size_t find_label(const std::string& wanted) const {
    const auto is_wanted = [&](const std::string& label) {
      const std::string name = label.substr(0, label.find_first_of("(["));
      return label == wanted ||
             (!name.empty() && words_of(lower_case(name)) == words_of(lower_case(wanted)));
    };
    for (const Row& header : table_.headers) {
      const auto count = std::ranges::count_if(header.cells, is_wanted);
      if (count > 1) refuse(header.place, "several columns are \"{}\". Give its number.", wanted);
      if (count == 1) return std::ranges::find_if(header.cells, is_wanted) - header.cells.begin();
    }
    refuse(file_.path, "no column is labelled \"{}\". {}", wanted, choices());
  }

  std::string choices() const {
    if (table_.headers.empty()) return "Give its number, counted from 1.";
    return fmt::format("Give its number, counted from 1, or one of \"{:.200}\".",
                       fmt::to_string(fmt::join(table_.headers[0].cells, "\", \"")));
  }

  // A further number could be the value, or the decimals of one.
  void check_other_cells(const Row& row) const {
    const bool chosen = file_.column.index() != 0;
    const std::size_t usual = table_.headers.empty() || table_.separator == ' '
                                  ? rows_[0].cells.size()
                                  : table_.headers[0].cells.size();
    if (chosen && table_.separator == ' ' && row.cells.size() < usual) {
      refuse(row.place, "this row has fewer columns than the first, so they may have moved up");
    }
    for (std::size_t column = chosen ? usual : 0; column < row.cells.size(); ++column) {
      if (column == column_ || column == table_.time_column || !parse_number(row.cells[column])) {
        continue;
      }
      if (chosen) refuse(row.place, "this row has more columns than the first");
      refuse(row.place,
             "more than one number here could be the {}. Unless a comma has split one, choose the "
             R"(column in the scenario, as in {} = {{ file = "...", column = {} }}. {})",
             quantity_.name, quantity_.key, std::max(column_, table_.time_column + 1) + 1,
             choices());
    }
  }

  static double number_in(const Row& row, std::size_t column, std::string_view name) {
    const std::string& cell = row.cell(column);
    if (cell.empty()) {
      refuse(row.place, "this row has no {} in column {}. Fill it in, or delete the row.", name,
             column + 1);
    }
    const auto number = parse_number(cell);
    if (!number) {
      refuse(row.place,
             "\"{:.60}\" is not a number. Leave out units, thousands separators and rows without a "
             "reading.",
             cell);
    }
    return *number;
  }

  // The clock time and the zone may have columns of their own, and the zone may be in the label.
  double seconds_in(const Row& row, DateReader& dates) const {
    if (!file_.start) refuse_dates_without_start(row.place);
    std::size_t column = table_.time_column;
    std::string text = row.cell(column);
    if (looks_like_clock_time(row.cell(column + 1))) text += " " + row.cell(++column);
    const std::string zone =
        looks_like_zone(row.cell(column + 1)) ? row.cell(column + 1) : zone_in_label(column);
    const Instant instant = dates.read(text, zone, row.place);
    return std::chrono::duration<double>(instant - *file_.start).count();
  }

  std::string zone_in_label(std::size_t column) const {
    for (const Row& header : table_.headers) {
      for (const std::string_view word : split(header.cell(column), " _()[]")) {
        if (looks_like_zone(word)) return std::string(word);
      }
    }
    return {};
  }

  // "1,250" is 1250 to some and 1.25 to others, and so is "1.250" among semicolons. Such a number
  // is taken only if another in the file shows that its mark is the decimal one.
  void refuse_thousands() const {
    static const std::regex grouped(R"([-+]?[1-9]\d{0,2}[.,]\d{3})");
    std::vector columns{column_};
    if (!table_.dated) columns.push_back(table_.time_column);
    const auto is_decimal_mark = [&](char mark) {
      return std::ranges::any_of(rows_, [&](const Row& row) {
        return std::ranges::any_of(columns, [&](std::size_t column) {
          const std::string& cell = row.cell(column);
          return cell.find(mark) != std::string::npos && !std::regex_match(cell, grouped);
        });
      });
    };
    const bool comma_is_safe = is_decimal_mark(',');
    const bool point_is_safe = is_decimal_mark('.') || (table_.separator != ';' && !comma_is_safe);
    for (const Row& row : rows_) {
      for (const std::size_t column : columns) {
        const std::string& cell = row.cell(column);
        const bool safe = cell.find(',') != std::string::npos ? comma_is_safe : point_is_safe;
        if (safe || !std::regex_match(cell, grouped)) continue;
        refuse(row.place,
               "\"{}\" could be thousands or decimals. Leave out thousands separators, or add a "
               "fourth decimal.",
               cell);
      }
    }
  }

  // A customary mark that lies far outside the range of the other values. Floods rise from nothing,
  // so a discharge or a rain rate must be further out than a level.
  void refuse_marks(const std::vector<double>& values) const {
    std::vector<double> readings = values;
    std::erase_if(readings, is_customary_mark);
    if (readings.size() == values.size()) return;
    if (readings.empty()) readings = {0};
    const auto [least, most] = std::ranges::minmax(readings);
    const double margin = &quantity_ == &kLevel ? std::max(most - least, 5.0) : 10 * most + 300;
    for (std::size_t row = 0; row < values.size(); ++row) {
      if (values[row] >= least - margin && values[row] <= most + margin) continue;
      refuse(rows_[row].place,
             "{} looks like a mark for missing data. Delete the row, or if it is a real {}, change "
             "its last digit.",
             values[row], quantity_.name);
    }
  }

  void check_rows(const Series& series) const {
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      const std::string& place = rows_[row].place;
      const double value = series.values[row];
      if (&quantity_ != &kLevel && value < 0) {
        refuse(place, "a {} cannot be negative. If this marks missing data, delete the row.",
               quantity_.name);
      }
      if (std::abs(value) > kGreatestReading) {
        refuse(place, "{} is no {} on Earth. If it marks missing data, delete the row.", value,
               quantity_.name);
      }
      if (row == 0) continue;
      if (series.times[row] <= series.times[row - 1]) {
        refuse(place, "times must rise, but {} follows {}", rows_[row].cell(table_.time_column),
               rows_[row - 1].cell(table_.time_column));
      }
      if (&quantity_ == &kLevel && std::abs(value - series.values[row - 1]) > kGreatestLevelJump) {
        refuse(
            place,
            "the level jumps from {} to {} m. Delete a row that marks missing data, or check the "
            "unit. If the jump is real, add rows so that none is over {} m from the last.",
            series.values[row - 1], value, kGreatestLevelJump);
      }
    }
  }

  void check_span(const Series& series, double from, double duration, bool knows_time_unit) const {
    if (series.times.front() > from) {
      refuse(rows_.front().place,
             "the series starts at {} s, after the start of the run. This is its first row with a "
             "time and a number: mend the line above, which may have a unit or a thousands "
             "separator, or add a row for time {:.12g}.{}",
             series.times.front(), from,
             file_.start && !table_.dated
                 ? " A spreadsheet must save its dates as text, not as numbers."
                 : "");
    }
    const double end = series.times.back();
    if (end >= duration) return;
    const std::string on_units =
        knows_time_unit
            ? ""
            : fmt::format(R"( If times are not in seconds, state their unit, as in {} = )"
                          R"({{ file = "...", time_unit = "h" }}.)",
                          quantity_.key);
    // Rain that has stopped needs no further row, unless it is over in what could be minutes.
    const bool stopped = series.between == Series::Between::kHeld && series.values.back() == 0;
    const bool hasty = end * 30 < duration && end < 30 * static_cast<double>(rows_.size() - 1);
    if (stopped && (knows_time_unit || !hasty) && (!table_.dated || end > 0)) return;
    refuse(rows_.back().place,
           "the series ends at {} s, before the end of the run at {} s. Add a row for that time.{}",
           end, duration, on_units);
  }

  const SeriesFile& file_;
  const Quantity& quantity_;
  std::shared_ptr<const Table> shared_table_;
  const Table& table_;
  const std::vector<Row>& rows_;
  std::size_t column_ = 1;
};

}  // namespace

Series read_series(const SeriesFile& file, const Quantity& quantity, double duration, double from) {
  return SeriesReader(file, quantity).read(from, duration);
}

}  // namespace flood
