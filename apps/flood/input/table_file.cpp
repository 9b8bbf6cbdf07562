#include "input/table_file.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <span>
#include <utility>

#include "input/dates.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

using Cells = std::vector<std::string>;

// The first that fits is taken, so that "60;1,5" has a decimal comma.
constexpr std::string_view kSeparators = ";\t, ";

struct Line {
  std::string place;
  std::string text;

  bool operator==(const Line&) const = default;
  std::string_view before_comment() const { return {text.data(), comment_start()}; }
  std::size_t comment_start() const { return std::min(text.find('#'), text.size()); }
};

std::string_view trimmed(std::string_view text, std::string_view padding) {
  text.remove_prefix(std::min(text.find_first_not_of(padding), text.size()));
  return text.substr(0, text.find_last_not_of(padding) + 1);
}

// Between spaces, "flow (cubic feet)" and "2024-01-31 18:00" each stay one cell.
Cells rejoined(const Cells& words) {
  Cells cells;
  bool in_brackets = false;
  for (const std::string& word : words) {
    if (word.empty()) continue;
    const bool opens = word.starts_with('(') || word.starts_with('[');
    if (!cells.empty() &&
        (in_brackets || opens || (looks_like_clock_time(word) && looks_like_date(cells.back())))) {
      cells.back() += " " + word;
    } else {
      cells.push_back(word);
    }
    const std::size_t last = word.find_last_of("([])");
    if (last != std::string::npos) in_brackets = word[last] == '(' || word[last] == '[';
  }
  return cells;
}

Cells cut(std::string_view line, char separator) {
  Cells cells(1);
  bool quoted = false;
  for (const char letter : line) {
    // A quote within a cell is an inch mark.
    if (letter == '"' && (quoted || trimmed(cells.back(), " \t").empty())) {
      quoted = !quoted;
    } else if (!quoted && (letter == separator || (separator == ' ' && letter == '\t'))) {
      cells.emplace_back();
    } else {
      cells.back() += letter;
    }
  }
  for (std::string& cell : cells) cell = std::string(trimmed(cell, " \t\""));
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return separator == ' ' ? rejoined(cells) : cells;
}

bool is_number(const std::string& cell) { return parse_number(cell).has_value(); }

// Where the time is, if the cells hold one and a number. A title may start with a year.
std::optional<std::size_t> time_in(const Cells& cells, char separator) {
  const auto numbers = std::ranges::count_if(cells, is_number);
  if (numbers == 0) return std::nullopt;
  auto time = std::ranges::find_if(cells, looks_like_date);
  if (time == cells.end() && numbers > 1) time = std::ranges::find_if(cells, is_number);
  if (time == cells.end() || (separator == ' ' && time != cells.begin())) return std::nullopt;
  return time - cells.begin();
}

// A remark may hold any separator, so the file as a whole decides.
char choose_separator(const std::vector<Line>& lines) {
  constexpr std::size_t kEnoughLines = 500;
  const auto last = std::span(lines).last(std::min(lines.size(), kEnoughLines));
  return std::ranges::max(kSeparators, {}, [&](char separator) {
    return std::ranges::count_if(last, [&](const Line& line) {
      return time_in(cut(line.before_comment(), separator), separator).has_value();
    });
  });
}

// The shape of the data, from the middle one of the lines that look like it.
bool find_times(const std::vector<Line>& lines, Table& table) {
  std::vector<std::pair<std::size_t, bool>> shapes;
  for (const Line& line : lines) {
    const Cells cells = cut(line.before_comment(), table.separator);
    if (const auto time = time_in(cells, table.separator)) {
      shapes.emplace_back(*time, looks_like_date(cells[*time]));
    }
  }
  if (shapes.empty()) return false;
  std::tie(table.time_column, table.dated) = shapes[shapes.size() / 2];
  return true;
}

// The first row may lack its value, or hold a typing mistake.
bool starts_data(const Line& line, const Row& row, const Table& table) {
  const std::string& time = row.cell(table.time_column);
  if (!(table.dated ? looks_like_date(time) : is_number(time))) return false;
  const bool alone = line.text.find(table.separator) == std::string::npos;
  return !(alone || table.separator == ' ') || time_in(row.cells, table.separator);
}

// A header may be a comment, and have another separator than its rows: numpy writes both.
std::optional<Row> as_header(const Line& line, const Table& table, bool is_last) {
  const std::string_view text = trimmed(line.text, "#% ");
  if (lower_case(text).find("time series") != std::string::npos) return std::nullopt;  // a title
  const bool is_comment = line.comment_start() == line.text.find_first_not_of(" \t");
  for (const char separator : table.separator + std::string(kSeparators)) {
    const Cells cells = cut(text, separator);
    if (cells.size() < 2) continue;
    if (separator == ' ' && cells.size() != table.rows[0].cells.size()) continue;
    if (std::ranges::any_of(cells, labels_time) ||
        (is_last && !is_comment && separator == table.separator)) {
      return Row{line.place, cells};
    }
  }
  return std::nullopt;
}

void read_preamble(std::span<const Line> lines, Table& table) {
  for (const Line& line : lines) {
    if (auto header = as_header(line, table, &line == &lines.back())) {
      table.headers.push_back(std::move(*header));
    } else {
      table.notes.push_back({line.place, {line.text}});
      // Headers stand next to their rows. A rule of dashes may come between.
      if (std::ranges::none_of(line.text,
                               [](char letter) { return std::isalpha(letter & 0xff); }) ||
          line.text.starts_with('#')) {
        continue;
      }
      for (const Row& title : std::exchange(table.headers, {})) {
        table.notes.push_back({title.place, {fmt::to_string(fmt::join(title.cells, " "))}});
      }
    }
  }
  for (const Row& header : table.headers) {
    // A comma may have split a label, as in "time,height, feet".
    for (std::size_t column = table.width(); column < header.cells.size(); ++column) {
      table.notes.push_back({header.place, {header.cells[column]}});
    }
    const auto time = std::ranges::find_if(header.cells, labels_time);
    if (table.dated || time == header.cells.end()) continue;
    const auto column = static_cast<std::size_t>(time - header.cells.begin());
    if (is_number(table.rows[0].cell(column))) table.time_column = column;
  }
}

Table table_of(const std::vector<Line>& lines) {
  Table table{.separator = choose_separator(lines)};
  if (!find_times(lines, table)) {
    if (!lines.empty()) table.notes.push_back({lines.back().place, {lines.back().text}});
    return table;
  }

  std::span<const Line> preamble;
  for (const Line& line : lines) {
    Row row{line.place, cut(line.before_comment(), table.separator)};
    if (table.rows.empty() && !starts_data(line, row, table)) {
      preamble = {lines.data(), preamble.size() + 1};
      continue;
    }
    if (!row.cells.empty()) table.rows.push_back(std::move(row));
    const std::string comment = line.text.substr(line.comment_start());
    if (!comment.empty()) table.notes.push_back({line.place, {comment}});
  }
  read_preamble(preamble, table);
  return table;
}

}  // namespace

const std::string& Row::cell(std::size_t column) const {
  static const std::string empty;
  return column < cells.size() ? cells[column] : empty;
}

std::size_t Table::width() const {
  std::size_t widest = 0;
  for (const Row& row : rows) widest = std::max(widest, row.cells.size());
  return widest;
}

std::vector<std::string> bracketed(const std::string& label) {
  std::vector<std::string> texts;
  for (std::size_t open = 0; (open = label.find_first_of("([", open)) != std::string::npos;) {
    const std::size_t close = label.find_first_of(")]", ++open);
    texts.push_back(label.substr(open, close - open));
    open = close;
  }
  return texts;
}

bool labels_time(const std::string& label) {
  static const std::regex time(
      "t|times?|date(time)?|timestamp|elapsed|s|secs?|seconds|mins?|minutes|hrs?|hours?|days?|"
      "zeit|temps|tijd|tiempo|tempo",
      std::regex::icase);
  const std::vector<std::string> words = words_of(label);
  return !words.empty() && std::regex_match(words[0].substr(0, words[0].find('/')), time);
}

std::shared_ptr<const Table> read_table(const std::string& path) {
  std::vector<Line> lines;
  for (LineReader reader(path); const auto text = reader.next();) {
    if (!trimmed(*text, " \t,;\"").empty()) lines.push_back({reader.place(), std::string(*text)});
  }
  // Hundreds of points along a coast may each take a column of one file.
  static thread_local std::pair<std::vector<Line>, std::shared_ptr<const Table>> last;
  if (!last.second || lines != last.first) last = {lines, std::make_shared<Table>(table_of(lines))};
  return last.second;
}

}  // namespace flood
