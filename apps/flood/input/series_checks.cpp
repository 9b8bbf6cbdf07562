#include "input/series_checks.hpp"

#include <algorithm>
#include <cmath>
#include <regex>

#include "input/missing_marks.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

bool is_grouped(const std::string& cell) {
  static const std::regex grouped(R"([-+]?[1-9]\d{0,2}[.,]\d{3})");
  return cell.size() < 10 && std::regex_match(cell, grouped);
}

// Whether the whole numbers of a column suit "1.200" as 1200, and not as 1.2.
bool suits_thousands(const Table& table, std::size_t column) {
  double largest_grouped = 0;
  std::vector<double> wholes;
  for (const Row& row : table.rows) {
    const std::string& cell = row.cell(column);
    const double size = std::abs(parse_number(cell).value_or(0));
    if (is_grouped(cell)) largest_grouped = std::max(largest_grouped, size);
    if (cell.find('.') == std::string::npos) wholes.push_back(size);
  }
  // Those who write points for thousands hardly ever separate with commas.
  return std::ranges::count_if(wholes, [&](double whole) { return whole > 10 * largest_grouped; }) >
         (table.separator == ',' ? 1 : 0);
}

constexpr int kManyReadings = 20;

bool rises_from_nothing(const Quantity& quantity) {
  return &quantity == &kDischarge || &quantity == &kRainRate;
}

// Whether a run of equal marks, from `first` to before `end`, stands out from the rows beside it.
bool is_spike(const std::vector<double>& values, std::size_t first, std::size_t end,
              const Quantity& quantity) {
  std::vector<double> beside;
  if (first > 0) beside.push_back(values[first - 1]);
  if (end < values.size()) beside.push_back(values[end]);
  // Three rows are rather a made-up peak, but nobody makes up a low of 999.9.
  const bool is_odd_low = &quantity == &kPressure && values[first] != 999;
  if (beside.empty() || values.size() < (is_odd_low ? 3 : 4)) return false;
  const auto [least, most] = std::ranges::minmax(beside);
  const double mark = values[first];
  // A design flood may well peak at 99 or 255 between two small values.
  if (rises_from_nothing(quantity)) return mark >= 999 && mark > 3 * most;
  double greatest_step = 0.4;
  bool is_measured = values.size() >= kManyReadings;
  for (std::size_t row = 1; row < values.size(); ++row) {
    if (values[row] == mark || values[row - 1] == mark) continue;
    const double step = std::abs(values[row] - values[row - 1]);
    greatest_step = std::max(greatest_step, step);
    is_measured |= step > 0 && step < 2;
  }
  // A barometer wavers by a hPa or so. A design storm does not, and may well fall to 999.
  if (&quantity == &kPressure && !is_odd_low && !is_measured) return false;
  // 99 knots are not far above a storm.
  const double steps = quantity.subject == Subject::kWind ? 1.5 : 5;
  return std::max(mark - most, least - mark) > steps * greatest_step;
}

bool is_number(const std::string& cell) { return parse_number(cell).has_value(); }

// A remark in the last column may hold separators. Any other that does moves numbers into columns
// of text, or text into those of numbers.
bool keeps_its_columns(const Table& table, const Row& row, std::size_t usual) {
  for (std::size_t column = 0; column < row.cells.size(); ++column) {
    if (row.cells[column].empty()) continue;
    const auto agrees = [&](const Row& other) {
      return other.cells.size() > usual || other.cell(column).empty() ||
             is_number(other.cell(column)) == is_number(row.cells[column]);
    };
    if (column >= usual ? is_number(row.cells[column]) : !std::ranges::all_of(table.rows, agrees))
      return false;
  }
  return true;
}

// Whether this cell and the one before it could be one number, such as 1,250.
bool could_be_thousands(const Row& row, std::size_t column) {
  static const std::regex grouped(R"([-+]?[1-9]\d{0,2},\d{3}(\.\d*)?)");
  const std::string joined = row.cell(column - 1) + "," + row.cell(column);
  return joined.size() < 30 && std::regex_match(joined, grouped);
}

// A comma within a number moves the rest of its row on. Empty cells at the row's end, or cells that
// rows may leave out, can make room for that, so that the row is no longer than its header.
void refuse_split_numbers(const Table& table, std::size_t value_column) {
  if (table.separator != ',') return;
  const std::size_t shortest = std::ranges::min(table.rows, {}, &Row::written).written;
  const std::size_t usual =
      std::max(shortest, table.headers.empty() ? 0 : table.headers[0].written);
  for (std::size_t column = 1; column <= std::max(value_column, table.time_column) + 1; ++column) {
    const auto is_reading = [&](const Row& row) {
      return row.written <= usual && is_number(row.cell(column)) &&
             !could_be_thousands(row, column);
    };
    const auto has_no_place_for_one = [&](const Row& row) {
      static const std::regex no_value("|NA|N/A|#N/A|NaN|NULL", std::regex::icase);
      const std::string& cell = row.cell(column);
      return row.written <= column ||
             (!is_number(cell) && !std::regex_match(cell.substr(0, 9), no_value));
    };
    const bool is_of_text = column != value_column &&
                            std::ranges::none_of(table.rows, is_reading) &&
                            std::ranges::any_of(table.rows, has_no_place_for_one);
    const bool is_unused = std::ranges::none_of(table.rows, [&](const Row& row) {
      return row.written <= usual && is_number(row.cell(column));
    });
    for (const Row& row : table.rows) {
      const bool is_long = row.written > usual;
      if (!is_number(row.cell(column - 1)) || !is_number(row.cell(column))) continue;
      if (!(is_long && is_unused) && !((is_long || is_of_text) && could_be_thousands(row, column)))
        continue;
      refuse(row.place,
             "\"{:.30},{:.30}\" could be one number, which has moved the columns. Leave out "
             "thousands separators, write decimals with a point, and give all rows as many cells.",
             row.cell(column - 1), row.cell(column));
    }
  }
}

std::optional<std::vector<double>> rising_numbers(const Table& table, std::size_t column) {
  std::vector<double> numbers;
  for (const Row& row : table.rows) {
    const auto number = parse_number(row.cell(column));
    if (!number || (!numbers.empty() && *number <= numbers.back())) return std::nullopt;
    numbers.push_back(*number);
  }
  return numbers;
}

}  // namespace

// "1,250" is 1250 to some and 1.25 to others, and so is "1.250" among semicolons or large whole
// numbers. Such a number is taken only if another in the file shows that its mark is the decimal
// one.
void refuse_thousands(const Table& table, const std::vector<std::size_t>& columns) {
  const auto is_decimal_mark = [&](char mark) {
    return std::ranges::any_of(table.rows, [&](const Row& row) {
      return std::ranges::any_of(columns, [&](std::size_t each) {
        const std::string& cell = row.cell(each);
        return cell.find(mark) != std::string::npos && is_number(cell) && !is_grouped(cell);
      });
    });
  };
  const bool comma_is_safe = is_decimal_mark(',');
  const bool has_decimal_point = is_decimal_mark('.');
  for (const std::size_t each : columns) {
    const bool point_is_safe = has_decimal_point || (table.separator != ';' && !comma_is_safe &&
                                                     !suits_thousands(table, each));
    for (const Row& row : table.rows) {
      const std::string& cell = row.cell(each);
      const bool safe = cell.find(',') != std::string::npos ? comma_is_safe : point_is_safe;
      if (safe || !is_grouped(cell)) continue;
      refuse(row.place,
             "\"{}\" could be thousands or decimals. Leave out thousands separators, or add a "
             "fourth decimal.",
             cell);
    }
  }
}

// A customary mark that lies far outside the range of the other values, or far from its neighbours
// in time. Floods rise from nothing, so a discharge or a rain rate must be further out than a
// level.
void refuse_marks(const Table& table, const std::vector<double>& values, const Quantity& quantity) {
  // Nobody marks a gap with everyday weather, such as 99 degrees or 9.9 m/s. A true 999.9 hPa may
  // be the lowest by far, but its neighbours lead to it.
  if (&quantity == &kWindDirection) return;
  const auto is_mark = [&](double value) {
    return is_customary_mark(value) &&
           (quantity.subject != Subject::kWind || std::abs(value) >= 99);
  };
  std::vector<double> readings = values;
  std::erase_if(readings, is_mark);
  if (readings.size() == values.size()) return;
  if (readings.empty()) readings = {0};
  const auto [least, most] = std::ranges::minmax(readings);
  const double margin =
      rises_from_nothing(quantity) ? 10 * most + 300 : std::max(most - least, 5.0);
  for (std::size_t row = 0, end = 0; row < values.size(); row = end) {
    while (end < values.size() && values[end] == values[row]) ++end;
    if (!is_mark(values[row])) continue;
    const bool is_near = values[row] >= least - margin && values[row] <= most + margin;
    if ((is_near || &quantity == &kPressure) && !is_spike(values, row, end, quantity)) continue;
    refuse(table.rows[row].place,
           "{} looks like a mark for missing data. Delete the row, or if it is a real {}, change "
           "its last digit.",
           values[row], quantity.name);
  }
}

// A logger's readings are evenly spaced. A hydrograph made by hand is not, and may have any gaps.
void refuse_gaps(const Table& table, const Series& series, double from, double duration) {
  constexpr double kLongGap = 6 * 3600;
  const std::vector<double>& times = series.times;
  const auto gap_before = [&](std::size_t row) { return times[row] - times[row - 1]; };
  for (std::size_t row = 3; table.dated && row + 1 < times.size(); ++row) {
    const double usual = gap_before(row - 1);
    const double gap = gap_before(row);
    const bool is_dry = series.between == Series::Between::kHeld && series.values[row - 1] == 0;
    if (gap_before(row - 2) != usual || gap_before(row + 1) != usual || is_dry) continue;
    if (gap <= std::max(kLongGap, kManyReadings * usual) || times[row] <= from ||
        times[row - 1] >= duration)
      continue;
    refuse(table.rows[row].place,
           "{:.4g} hours of readings are missing before this row, where they come every {:g} s. "
           "Add a row within the gap, with the value that the run should take.",
           gap / 3600, usual);
  }
}

void refuse_stray_cells(const Table& table, std::size_t column, bool is_chosen,
                        const Quantity& quantity) {
  const std::size_t usual = table.headers.empty() || table.separator == ' '
                                ? table.rows[0].cells.size()
                                : table.headers[0].cells.size();
  for (const Row& row : table.rows) {
    if (is_chosen && table.separator == ' ' && row.cells.size() < usual) {
      refuse(row.place, "this row has fewer columns than the first, so they may have moved up");
    }
    if (is_chosen && row.cells.size() > usual && !keeps_its_columns(table, row, usual)) {
      refuse(row.place,
             "this row has more columns than the first, so they may have moved. Put quotes round a "
             "remark that holds the separator, and leave out thousands separators.");
    }
    for (std::size_t other = 0; !is_chosen && other < row.cells.size(); ++other) {
      if (other == column || other == table.time_column || !is_number(row.cells[other])) continue;
      refuse(row.place,
             "more than one number here could be the {}. Unless a comma has split one, choose the "
             R"(column in the scenario, as in {} = {{ file = "...", column = {} }}. {})",
             quantity.name, quantity.key, std::max(column, table.time_column + 1) + 1,
             table.choices());
    }
  }
  refuse_split_numbers(table, column);
}

void refuse_row_numbers(const Table& table, std::size_t value_column) {
  const auto counted = table.dated ? std::nullopt : rising_numbers(table, table.time_column);
  if (!counted || counted->back() - counted->front() != static_cast<double>(counted->size() - 1))
    return;
  // Labels that are one short of the rows may belong a column further right.
  const bool labels_fit =
      table.headers.empty() || table.headers[0].cells.size() >= table.rows[0].cells.size();
  if (labels_fit && labels_time(table.label(table.time_column))) return;
  for (std::size_t column = 0; column < table.width(); ++column) {
    if (column == table.time_column || (column == value_column && labels_fit)) continue;
    const auto rising = rising_numbers(table, column);
    if (!rising || (rising->front() > 0 && rising->size() < 3)) continue;
    refuse(table.rows[0].place,
           "column {} seems only to number the rows, and column {} could hold the times. Give "
           R"(every column a label, and call that of the times "time".)",
           table.time_column + 1, column + 1);
  }
}

}  // namespace flood
