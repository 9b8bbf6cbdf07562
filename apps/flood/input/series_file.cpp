#include "input/series_file.hpp"

#include <algorithm>
#include <cmath>
#include <regex>

#include "input/air_words.hpp"
#include "input/column_units.hpp"
#include "input/refuse.hpp"
#include "input/series_checks.hpp"
#include "input/table_dates.hpp"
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
        shared_table_(read_table(file.path, file.date_format)),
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
    if (names_something_else(table_.label(column_), quantity)) {
      refuse(
          table_.headers[0].place,
          R"("{:.60}" is not the {}{}. Choose another column, as in {}. If it is, label it "{}".)",
          table_.label(column_), quantity.name,
          &quantity == &kWindDirection ? ", whence it blows" : "", file.stating("column", "LABEL"),
          quantity.key);
    }
  }

  Series read(double from, double duration) const {
    Series series{times_in(table_.time_column), numbers_in(column_, quantity_.name),
                  quantity_.between};
    refuse_stray_cells(table_, column_, file_.column.index() != 0 || named_column(), quantity_);
    refuse_row_numbers(table_, column_);
    refuse_thousands(table_, {column_, table_.time_column});
    refuse_marks(table_, series.values, quantity_);
    check_periods(series);

    const auto unit = file_.unit ? file_.unit : value_unit(table_, column_, quantity_);
    for (double& value : series.values) value *= unit.value_or(1);
    std::optional<double> seconds = table_.dated ? 1 : file_.time_unit;
    if (!seconds) seconds = time_unit(table_);
    const double origin = table_.dated ? 0 : time_origin(table_, file_);
    // To the microsecond, so that 0.1 h is 360 s and no less.
    for (double& time : series.times) {
      if (seconds.value_or(1) != 1) time = std::round(time * *seconds * 1e6) / 1e6;
      time += origin;
    }
    check_rows(series);
    refuse_gaps(table_, series, from, duration);
    check_span(series, from, duration, seconds.has_value());
    return series;
  }

 private:
  // The only one whose label names the quantity.
  std::optional<std::size_t> named_column() const {
    std::vector<std::size_t> named;
    for (std::size_t column = 0, width = table_.width(); column < width; ++column) {
      const std::string label = table_.label(column);
      if (names_only_quantity(label, quantity_) && !names_something_else(label, quantity_))
        named.push_back(column);
    }
    return named.size() == 1 ? std::optional(named[0]) : std::nullopt;
  }

  std::size_t choose_column() const {
    if (const auto* label = std::get_if<std::string>(&file_.column)) return find_label(*label);
    if (const auto* number = std::get_if<std::size_t>(&file_.column)) return numbered(*number);
    if (const auto named = named_column()) return *named;
    static const std::regex compass("[NSEWOZ]{1,3}|((north|south|east|west)[- ]?){1,3}",
                                    std::regex::icase);
    for (const std::string& cell : rows_[0].cells) {
      if (&quantity_ != &kWindDirection || !std::regex_match(cell, compass)) continue;
      refuse(
          rows_[0].place,
          R"("{}" may be the direction. Give that in degrees, in a column labelled "direction".)",
          cell);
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

  // Between spaces, some count a date and its clock time as one column, and some as two.
  std::size_t numbered(std::size_t number) const {
    const Row& row = rows_[0];
    const std::size_t column = number - 1;
    if (column == table_.time_column)
      refuse(row.place, "column {} holds the times. Columns count from 1.", number);
    if (table_.separator != ' ' || !table_.dated || column < table_.time_column) return column;
    if (column == table_.time_column + 1 && looks_like_clock_time(row.cell(column)))
      return column + 1;
    const bool is_joined = row.cell(table_.time_column).find(' ') != std::string::npos;
    if (!is_joined || !table_.headers.empty() || !parse_number(row.cell(column - 1))) return column;
    if (!parse_number(row.cell(column))) return column - 1;
    refuse(
        row.place,
        "column {} is {} if date and clock time count as one, and {} if they count as two. Add a "
        "line of labels, such as: date time flow stage",
        number, row.cell(column), row.cell(column - 1));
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
    refuse(file_.path, "no column is labelled \"{}\". {}", wanted, table_.choices());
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

  std::vector<double> numbers_in(std::size_t column, std::string_view name) const {
    std::vector<double> numbers;
    numbers.reserve(rows_.size());
    for (const Row& row : rows_) numbers.push_back(number_in(row, column, name));
    return numbers;
  }

  // Rain holds until the next row. A file that says otherwise must mean the same.
  void check_periods(const Series& series) const {
    static const std::regex end(R"(\b(end|ending|to|until|bis|ende)\b)", std::regex::icase);
    if (series.between != Series::Between::kHeld) return;
    if (table_.has_label(table_.time_column, end)) {
      refuse(table_.headers[0].place,
             "these times seem to end their periods, but a rate holds from its row's time to the "
             "next. Give the times at which the periods begin.");
    }
    for (std::size_t column = 0; column < table_.width(); ++column) {
      const std::string& first = rows_[0].cell(column);
      const bool is_time = table_.dated ? looks_like_date(first) : parse_number(first).has_value();
      if (column == column_ || !is_time || !table_.has_label(column, end)) continue;
      const std::vector<double> ends = times_in(column);
      for (std::size_t row = 0; row + 1 < rows_.size(); ++row) {
        // A period may be written as ending a minute before the next.
        const double slack = table_.dated ? 60 : 0;
        if (series.values[row] == 0 || series.times[row + 1] - ends[row] <= slack) continue;
        refuse(rows_[row].place,
               "this rain ends at {}, before the next row begins. Add a row for the time between.",
               rows_[row].cell(column));
      }
    }
  }

  std::vector<double> times_in(std::size_t column) const {
    return table_.dated ? seconds_of_dates(table_, column, column_, file_)
                        : numbers_in(column, "time");
  }

  void check_rows(const Series& series) const {
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      const std::string& place = rows_[row].place;
      const double value = series.values[row];
      if (!quantity_.can_be(value)) {
        refuse(place, "{}. If this marks missing data, delete the row.",
               quantity_.objection_to(value));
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
      if (quantity_.subject == Subject::kLevel &&
          std::abs(value - series.values[row - 1]) > kGreatestLevelJump) {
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
    const std::string on_units = knows_time_unit
                                     ? ""
                                     : " If times are not in seconds, state their unit, as in " +
                                           file_.stating("time_unit", "h");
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

SeriesFile with_example(SeriesFile file, const Doubt& doubt, const Quantity& quantity) {
  file.statements[doubt.key] = fmt::format("{:?}", doubt.example);
  if (doubt.key == "unit") file.unit = unit_size(doubt.example, quantity.measure).value_or(1);
  if (doubt.key == "time_unit") file.time_unit = unit_size(doubt.example, kTimes).value_or(1);
  if (doubt.key == "time_zone")
    std::tie(file.time_zone, file.has_own_zone) = std::pair(doubt.example, true);
  return file;
}

}  // namespace

std::string Quantity::objection_to(double value) const {
  if (value < 0 && least == 0) return fmt::format("a {} cannot be negative", name);
  return fmt::format("the {} would be {:.6g} {}, but must be from {} to {}: check its unit", name,
                     value, measure.unit, least, most);
}

std::string SeriesFile::stating(const std::string& name, const std::string& text) const {
  std::string line = fmt::format("{} = {{ file = {:?}", key, as_written);
  for (const auto& [other, value] : statements) {
    if (other != "file" && other != name) line += fmt::format(", {} = {}", other, value);
  }
  return fmt::format("{}, {} = {:?} }}", line, name, text);
}

Series read_series(const SeriesFile& file, const Quantity& quantity, double duration, double from) {
  try {
    return SeriesReader(file, quantity).read(from, duration);
  } catch (const Doubt& first) {
    // The line must do for both columns.
    const SeriesFile stated = with_example(file, first, quantity);
    Doubt last = first;
    try {
      SeriesReader(stated, quantity).read(from, duration);
    } catch (const Doubt& second) {
      last = second;
    } catch (const InputError&) {  // which is for the next run to report
    }
    refuse(first.place, "{} {} in the scenario. Correct this line as needed, and paste it: {}",
           first.reason,
           first.key == "time_zone" ? "Give the series its own time_zone" : "State the unit",
           stated.stating(last.key, last.example));
  }
}

}  // namespace flood
