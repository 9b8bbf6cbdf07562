#include "input/table_file.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <span>
#include <utility>

#include "input/date_parts.hpp"
#include "input/dates.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

using Cells = std::vector<std::string>;

// The first that fits is taken, so that "60;1,5" has a decimal comma.
constexpr std::string_view kSeparators = ";\t, ";

bool is_number(const std::string& cell) { return parse_number(cell).has_value(); }

bool begins_with_time(const std::string& label) {
  static const std::regex time(
      "t|times?|date(time)?|timestamp|elapsed|s|secs?|seconds|mins?|minutes|hrs?|hours?|days?|"
      "zeit|temps|tijd|tiempo|tempo|datum|uhrzeit|heure|fecha|hora",
      std::regex::icase);
  const std::vector<std::string> words = words_of(label);
  return !words.empty() && std::regex_match(words[0].substr(0, words[0].find('/')), time);
}

// Between spaces, "flow (cubic feet)" stays one cell.
Cells with_brackets_joined(const Cells& words) {
  Cells cells;
  bool in_brackets = false;
  for (const std::string& word : words) {
    const bool opens = word.starts_with('(') || word.starts_with('[');
    if (!cells.empty() && (in_brackets || opens)) {
      cells.back() += " " + word;
    } else {
      cells.push_back(word);
    }
    const std::size_t last = word.find_last_of("([])");
    if (last != std::string::npos) in_brackets = word[last] == '(' || word[last] == '[';
  }
  return cells;
}

// Finds the rows, headers and titles of a file, if it has this separator.
class TableFinder {
 public:
  TableFinder(std::span<const TextLine> lines, char separator, const std::string& date_format)
      : records_(records_of(lines, separator)),
        date_format_(date_format),
        table_{.separator = separator} {
    for (const TextLine& record : records_) {
      CutLine& line = lines_.emplace_back(cut(record.text, separator));
      if (separator == ' ') line.cells = with_dates_joined(with_brackets_joined(line.cells));
    }
  }

  std::ptrdiff_t count_rows() const {
    return std::ranges::count_if(
        lines_, [&](const CutLine& line) { return time_in(line.cells).has_value(); });
  }

  Table take() && {
    if (!find_times()) {
      if (!records_.empty())
        table_.notes.push_back({records_.back().place, {records_.back().text}});
      return std::move(table_);
    }
    std::size_t preamble = 0;
    while (preamble < lines_.size() && !starts_data(preamble)) ++preamble;
    for (std::size_t at = preamble; at < lines_.size(); ++at) {
      const std::string& place = records_[at].place;
      CutLine& line = lines_[at];
      if (!line.cells.empty() && !line.comment.empty()) table_.remarked.insert(place);
      if (!line.cells.empty()) table_.rows.push_back({place, std::move(line.cells), line.written});
      if (!line.comment.empty()) table_.comments.push_back({place, {line.comment}});
    }
    table_.notes = table_.comments;
    read_preamble(preamble);
    if (!table_.headers.empty()) line_up(records_[preamble].text);
    join_parts_of_date(table_);
    return std::move(table_);
  }

 private:
  bool is_date(const std::string& cell) const {
    return looks_like_date(cell) || fits_date_format(cell, date_format_);
  }

  // "2024-01-31 18:00" stays one cell, and so do any words that fit the date_format.
  Cells with_dates_joined(const Cells& words) const {
    constexpr std::size_t kMostWords = 6;
    Cells cells;
    for (std::span rest = words; !rest.empty();) {
      const auto joined = [&](std::size_t count) {
        return fmt::to_string(fmt::join(rest.first(count), " "));
      };
      std::size_t count = date_format_.empty() ? 1 : std::min(rest.size(), kMostWords);
      while (count > 1 && !fits_date_format(joined(count), date_format_)) --count;
      if (count == 1 && rest.size() > 1 && looks_like_clock_time(rest[1]) &&
          looks_like_date(rest[0]))
        count = 2;
      cells.push_back(joined(count));
      rest = rest.subspan(count);
    }
    return cells;
  }

  // Where the time is, if the cells hold one and a number. A title may start with a year, or name a
  // date after a few words.
  std::optional<std::size_t> time_in(const Cells& cells) const {
    const auto numbers = std::ranges::count_if(cells, is_number);
    if (numbers == 0) return std::nullopt;
    auto time = std::ranges::find_if(cells, [&](const std::string& cell) { return is_date(cell); });
    const bool is_dated = time != cells.end();
    if (!is_dated) time = std::ranges::find_if(cells, is_number);
    if (numbers == 1 && is_number(*time)) return std::nullopt;
    if (table_.separator == ' ' && time != cells.begin() &&
        (!is_dated || std::none_of(std::next(time), cells.end(), is_number))) {
      return std::nullopt;
    }
    return time - cells.begin();
  }

  // The shape of the data, from the middle one of the lines that look like it.
  bool find_times() {
    std::vector<std::pair<std::size_t, bool>> shapes;
    for (const CutLine& line : lines_) {
      if (const auto time = time_in(line.cells))
        shapes.emplace_back(*time, is_date(line.cells[*time]));
    }
    if (shapes.empty()) return false;
    std::tie(table_.time_column, table_.dated) = shapes[shapes.size() / 2];
    return true;
  }

  // The first row may lack its value, or hold a typing mistake.
  bool starts_data(std::size_t at) const {
    const Cells& cells = lines_[at].cells;
    if (cells.size() <= table_.time_column) return false;
    const std::string& time = cells[table_.time_column];
    if (!(table_.dated ? is_date(time) : is_number(time))) return false;
    const bool alone = records_[at].text.find(table_.separator) == std::string::npos;
    return !(alone || table_.separator == ' ') || time_in(cells);
  }

  // Between spaces, whether date and clock time have a label each, but are one cell in the rows.
  bool labels_clock_apart(const Cells& labels) const {
    const std::size_t date = table_.time_column;
    return table_.separator == ' ' && table_.dated && date + 1 < labels.size() &&
           labels_time(labels[date]) && begins_with_time(labels[date + 1]) &&
           table_.rows[0].cell(date).find(' ') != std::string::npos;
  }

  // Words are labels if they are as many as the cells. A flag or a row's name may go without.
  bool fits_rows(const Cells& words, bool is_comment) const {
    const Cells& row = table_.rows[0].cells;
    const std::size_t count = words.size() - (labels_clock_apart(words) ? 1 : 0);
    if (count + 1 != row.size() || is_comment) return count == row.size();
    return table_.dated && table_.time_column < words.size() &&
           labels_time(words[table_.time_column]) && !is_number(row.back());
  }

  // Labels that have spaces of their own may be parted by wider gaps, or end in their units.
  Cells spaced_labels(std::string_view text, Cells words, bool is_comment) const {
    static const std::array gaps{std::regex("() {2}"), std::regex(R"(([)\]]) | {2})")};
    for (const std::regex& gap : gaps) {
      if (words.size() < 2 || fits_rows(words, is_comment)) break;
      Cells labels = cut(std::regex_replace(std::string(text), gap, "$1\t"), '\t').cells;
      std::erase(labels, "");
      if (labels.size() == table_.rows[0].cells.size()) return labels;
    }
    return words;
  }

  // A header may be a comment, and have another separator than its rows: numpy writes both.
  std::optional<Row> as_header(std::size_t at, bool is_last) const {
    const TextLine& line = records_[at];
    const std::string_view text = trimmed(line.text, "#% ");
    if (lower_case(text).find("time series") != std::string::npos) return std::nullopt;  // a title
    const bool is_comment = lines_[at].cells.empty();
    for (const char separator : table_.separator + std::string(kSeparators)) {
      auto [cells, comment, written] = cut(text, separator);
      if (separator == ' ') cells = spaced_labels(text, with_brackets_joined(cells), is_comment);
      if (cells.size() < 2 || (separator == ' ' && !fits_rows(cells, is_comment))) continue;
      const bool is_plain = !is_comment && separator == table_.separator;
      // Rows of units and of methods may follow one of names.
      const bool goes_on = !table_.headers.empty() && separator != ' ' &&
                           cells.size() <= table_.headers[0].cells.size() &&
                           cells.size() + 1 >= table_.rows[0].cells.size();
      if (std::ranges::any_of(cells, is_last ? labels_time : begins_with_time) ||
          labels_parts_of_date(cells) || (is_plain && (is_last || goes_on))) {
        return Row{line.place, cells, written};
      }
    }
    return std::nullopt;
  }

  void read_preamble(std::size_t count) {
    for (std::size_t at = 0; at < count; ++at) {
      const TextLine& line = records_[at];
      if (auto header = as_header(at, at + 1 == count)) {
        table_.headers.push_back(std::move(*header));
        continue;
      }
      table_.notes.push_back({line.place, {line.text}});
      // Headers stand next to their rows. A rule of dashes may come between.
      const auto is_letter = [](char letter) { return std::isalpha(letter & 0xff); };
      if (std::ranges::none_of(line.text, is_letter) || line.text.starts_with('#')) continue;
      for (const Row& title : std::exchange(table_.headers, {})) {
        table_.notes.push_back({title.place, {fmt::to_string(fmt::join(title.cells, " "))}});
      }
    }
  }

  // Makes each label stand over its cells, and lets the labels say which hold the times.
  void line_up(const std::string& first_record) {
    Cells& labels = table_.headers[0].cells;
    if (labels_clock_apart(labels)) {
      for (Row& row : table_.rows) {
        const std::string moment = row.cell(table_.time_column);
        const std::size_t clock = moment.rfind(' ', moment.find(':'));
        if (clock == std::string::npos) continue;
        row.cells[table_.time_column].resize(clock);
        row.cells.insert(row.cells.begin() + std::ptrdiff_t(table_.time_column) + 1,
                         moment.substr(clock + 1));
      }
    }
    // R writes the name of each row, in quotes, and no label for them.
    if (labels.size() + 1 == table_.rows[0].cells.size() && !labels[0].empty() &&
        (table_.dated
             ? table_.time_column > 0 && labels_time(labels[table_.time_column - 1]) &&
                   !labels_time(table_.label(table_.time_column))
             : first_record.starts_with("\"1\"") &&
                   first_record.find("\"" + table_.rows[0].cell(1)) == std::string::npos)) {
      for (Row& header : table_.headers) header.cells.emplace(header.cells.begin());
    }
    for (const Row& header : table_.headers) {
      // A comma may have split a label, as in "time,height, feet".
      for (std::size_t column = table_.width(); column < header.cells.size(); ++column) {
        table_.notes.push_back({header.place, {header.cells[column]}});
      }
      auto time = std::ranges::find_if(header.cells, begins_with_time);
      if (time == header.cells.end()) time = std::ranges::find_if(header.cells, labels_time);
      if (table_.dated || time == header.cells.end()) continue;
      const auto column = static_cast<std::size_t>(time - header.cells.begin());
      if (is_number(table_.rows[0].cell(column))) table_.time_column = column;
    }
  }

  std::vector<TextLine> records_;
  std::vector<CutLine> lines_;  // one for each record
  const std::string& date_format_;
  Table table_;
};

// A remark may hold any separator, so the file as a whole decides.
Table table_of(const std::vector<TextLine>& lines, const std::string& date_format) {
  constexpr std::size_t kEnoughLines = 500;
  const auto last = std::span(lines).last(std::min(lines.size(), kEnoughLines));
  const char separator = std::ranges::max(kSeparators, {}, [&](char candidate) {
    return TableFinder(last, candidate, date_format).count_rows();
  });
  return TableFinder(lines, separator, date_format).take();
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

std::string Table::label(std::size_t column) const {
  return headers.empty() ? "" : headers[0].cell(column);
}

bool Table::has_label(std::size_t column, const std::regex& part) const {
  return std::ranges::any_of(headers, [&](const Row& header) {
    return std::regex_search(fmt::to_string(fmt::join(words_of(header.cell(column)), " ")), part);
  });
}

std::string Table::choices() const {
  if (headers.empty()) return "Give its number, counted from 1.";
  return fmt::format("Give its number, counted from 1, or one of \"{:.200}\".",
                     fmt::to_string(fmt::join(headers[0].cells, "\", \"")));
}

std::vector<std::string> bracketed(const std::string& any_label) {
  const std::string label = normalized(any_label);
  std::vector<std::string> texts;
  for (std::size_t open = 0; (open = label.find_first_of("([", open)) != std::string::npos;) {
    const std::size_t close = label.find_first_of(")]", ++open);
    texts.push_back(label.substr(open, close - open));
    open = close;
  }
  return texts;
}

bool labels_time(const std::string& label) {
  static const std::regex time(R"(.*(time|zeit)|date|timestamp|elapsed)", std::regex::icase);
  const auto is_time = [](const std::string& word) { return std::regex_match(word, time); };
  return begins_with_time(label) || std::ranges::any_of(words_of(label), is_time);
}

std::shared_ptr<const Table> read_table(const std::string& path, const std::string& date_format) {
  // Hundreds of points along a coast may each take a column of one file.
  using Source = std::pair<std::vector<TextLine>, std::string>;
  static thread_local std::pair<Source, std::shared_ptr<const Table>> last;
  const Source source{read_lines(path), date_format};
  if (!last.second || source != last.first) {
    last = {source, std::make_shared<Table>(table_of(source.first, date_format))};
  }
  return last.second;
}

}  // namespace flood
