#include "input/table_lines.hpp"

#include <csv.h>

#include <algorithm>
#include <memory>
#include <regex>

#include "input/text.hpp"

namespace flood {
namespace {

using Cells = std::vector<std::string>;

constexpr std::size_t kMostLinesInRecord = 50;
constexpr std::size_t kLongestError = 256;

struct Parsed {
  Cells cells;
  bool is_closed = false;  // or else it ends within quotes
};

Parsed parse(std::string_view record, char separator) {
  std::string text(record);
  if (separator == ' ') std::ranges::replace(text, '\t', ' ');
  text += '\n';
  const auto on_cell = [](void* letters, std::size_t size, void* parsed) {
    std::string cell(trimmed({static_cast<const char*>(letters), size}, " \t\n"));
    std::ranges::replace(cell, '\n', ' ');
    static_cast<Parsed*>(parsed)->cells.push_back(std::move(cell));
  };
  const auto on_end = [](int, void* parsed) { static_cast<Parsed*>(parsed)->is_closed = true; };
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> cleanup(&parser, csv_free);
  csv_set_delim(&parser, separator);
  if (separator == ' ') csv_set_space_func(&parser, [](unsigned char) { return 0; });
  Parsed parsed;
  csv_parse(&parser, text.data(), text.size(), on_cell, on_end, &parsed);
  csv_fini(&parser, on_cell, nullptr, &parsed);
  if (separator == ' ') std::erase(parsed.cells, "");
  return parsed;
}

// Whether the line is a row of its own, with a quote that is a whole cell. Two such would make one.
bool has_ditto_mark(std::string line, char separator) {
  std::ranges::replace(line, '"', '\'');
  const Cells cells = parse(line, separator).cells;
  return std::ranges::count(cells, "'") > 0 && cells.front() != "'";
}

// A spreadsheet's error in a row's first cell, such as #REF! or ########.
bool starts_with_error(std::string_view record, char separator) {
  static const std::regex error(R"(#N/A|#NV|#[A-Z/0]+[!?]|###+)");
  const Cells cells = parse(record, separator).cells;
  const auto is_number = [](const std::string& cell) { return parse_number(cell).has_value(); };
  return cells.size() > 1 && cells[0].size() < kLongestError && std::regex_match(cells[0], error) &&
         (separator != ' ' || cells[0][1] != '#') && std::ranges::any_of(cells, is_number);
}

// How many lines the record at the front has. A quote that never closes ends with its line.
std::size_t lines_in_record(std::span<const TextLine> lines, char separator, std::string& record) {
  record = lines[0].text;
  const std::size_t quote = record.find('"');
  if (quote == std::string::npos || trimmed(record, " \t").starts_with('#')) return 1;
  for (std::size_t count = 1; count <= std::min(lines.size(), kMostLinesInRecord); ++count) {
    if (count > 1) record += '\n' + lines[count - 1].text;
    const Parsed parsed = parse(record, separator);
    if (!parsed.is_closed) continue;
    // Ditto marks in two rows would make one of them.
    const auto is_whole_row = [&](const TextLine& line) {
      return separator != ' ' &&
             std::ranges::count(line.text, separator) + 1 >= std::ssize(parsed.cells);
    };
    const auto is_row = [&](const TextLine& line) {
      return is_whole_row(line) || has_ditto_mark(line.text, separator);
    };
    if (count == 1 || !is_row(lines[0]) || !is_row(lines[count - 1])) return count;
    break;
  }
  record = lines[0].text;
  if (has_ditto_mark(record, separator)) std::ranges::replace(record, '"', '\'');
  return 1;
}

// A # may also be part of a name, as in "Mill #2", or of a spreadsheet's error, as in "#N/A".
bool starts_comment(std::string_view record, std::size_t at, const Parsed& before, char separator) {
  if (!before.is_closed) return false;
  if (trimmed(record.substr(0, at), " \t").empty()) return !starts_with_error(record, separator);
  if (record.find_first_not_of("# \t") > at) return false;
  if (!before.cells.empty() && parse_number(before.cells.back())) return true;
  static const std::regex text(R"(#(\d|N/A|NV|[A-Z/0]+[!?]))");
  const std::string_view rest = record.substr(at, 12);
  return !std::regex_search(rest.begin(), rest.end(), text, std::regex_constants::match_continuous);
}

}  // namespace

std::string_view trimmed(std::string_view text, std::string_view padding) {
  text.remove_prefix(std::min(text.find_first_not_of(padding), text.size()));
  return text.substr(0, text.find_last_not_of(padding) + 1);
}

std::vector<TextLine> read_lines(const std::string& path) {
  std::vector<TextLine> lines;
  for (LineReader reader(path); const auto text = reader.next();) {
    if (trimmed(*text, " \t,;\"").empty() && std::ranges::count(*text, '"') % 2 == 0) continue;
    lines.push_back({reader.place(), std::string(*text)});
  }
  return lines;
}

std::vector<TextLine> records_of(std::span<const TextLine> lines, char separator) {
  std::vector<TextLine> records;
  while (!lines.empty()) {
    TextLine& record = records.emplace_back(TextLine{lines[0].place, {}});
    lines = lines.subspan(lines_in_record(lines, separator, record.text));
  }
  return records;
}

std::vector<std::string> cells_in(std::string_view record, char separator) {
  return parse(record, separator).cells;
}

CutLine cut(std::string_view record, char separator) {
  std::size_t at = record.find('#');
  // Each stretch between two # is parsed once, within the quote that the last has left open.
  std::string quote;
  for (std::size_t from = 0; at != std::string::npos; at = record.find('#', at + 1)) {
    const Parsed before = parse(quote + std::string(record.substr(from, at - from)), separator);
    if (starts_comment(record, at, before, separator)) break;
    quote = std::string(before.is_closed ? 0 : 1, '"');
    from = at;
  }
  at = std::min(at, record.size());
  CutLine line{parse(record.substr(0, at), separator).cells, std::string(record.substr(at))};
  while (!line.cells.empty() && line.cells.back().empty()) line.cells.pop_back();
  return line;
}

}  // namespace flood
