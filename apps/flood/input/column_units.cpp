#include "input/column_units.hpp"

#include <algorithm>
#include <regex>
#include <set>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

// "A 24 hour storm" and "raised by 2 ft" say nothing of a column.
std::string without_amounts(const std::string& text) {
  static const std::regex amount(R"((^|[\s(#])\d[\d.,]{0,9}[ -]?[A-Za-z]{1,7}\b(?![/\d]))");
  return std::regex_replace(text.substr(0, 1000), amount, " ");
}

// As a unit begins with it: "10 " for the "10s deg" of a direction.
std::string multiple_in(const std::string& text) {
  static const std::map<std::string, std::string> multiples{{"10s", "10 "},
                                                            {"10's", "10 "},
                                                            {"tens", "10 "},
                                                            {"tenths", "0.1 "},
                                                            {"hundredths", "0.01 "}};
  for (const std::string_view word : split(text, " _()[]")) {
    if (const auto found = multiples.find(lower_case(word)); found != multiples.end())
      return found->second;
  }
  return "";
}

// Gathers what a table states about one column's unit.
class UnitReader {
 public:
  UnitReader(const char* key, const Measure& measure, Subject subject)
      : key_(key), measure_(measure), subject_(subject) {}

  std::optional<double> size() const { return size_; }

  // The unit is in brackets, or is the whole label. Only plain words may follow it.
  void read_label(const std::string& any_label, const std::string& place) {
    const std::string label = normalized(any_label.substr(0, 1000));
    for (const std::string& text : bracketed(label)) {
      if (!unit_size(text, measure_)) continue;
      const std::size_t open = std::min(label.find("(" + text), label.find("[" + text));
      if (!is_plain(label.substr(open + 1 + text.size()), subject_)) refuse_text(label, place);
      return take(text, place);
    }
    if (is_plain(label, subject_)) return;
    // A lone letter is rather a symbol: h is a level as often as it is an hour.
    if ((label.size() > 1 || label == measure_.unit) && unit_size(label, measure_))
      return take(label, place);
    // Without brackets, the end of "time_s" may be a mere word. If so, SI would be assumed anyway.
    const std::string rest = without_plain_words(label, subject_);
    if (unit_size(rest, measure_) == 1.0) return take(rest, place);
    if (!unknown_) unknown_ = Row{place, {label}};
  }

  void take(const std::string& unit, const std::string& place) {
    const std::optional<double> size = unit_size(unit, measure_);
    if (!size) refuse_text(unit, place);
    if (const std::string doubt = doubt_about(unit, measure_); !doubt.empty())
      throw Doubt{place, doubt, key_, unit};
    if (size_ && !same_size(*size, *size_))
      throw Doubt{place, fmt::format(R"("{:.60}" contradicts the label's unit.)", unit), key_,
                  unit};
    size_ = size;
    stated_ = unit;
  }

  // Where nothing has stated a unit.
  void require_plain_words(const std::optional<Row>& unknown_elsewhere) const {
    if (const auto& text = unknown_ ? unknown_ : unknown_elsewhere)
      refuse_text(text->cell(0), text->place);
  }

  // A remark on a row is free text, but must name no other unit.
  void check_remark(const std::string& remark, const std::string& place) const {
    for (const Mention& unit : units_in(without_amounts(remark), measure_)) {
      if (unit.text.size() > 1 && !same_size(unit.size, size_.value_or(1)))
        refuse_text(remark, place);
    }
  }

  // The example is the unit that is stated, or else the one that the text seems to name.
  [[noreturn]] void refuse_text(const std::string& text, const std::string& place,
                                std::string_view hint = "") const {
    Doubt doubt{place,
                fmt::format(R"("{:.60}" leaves the unit of the {} in doubt.{})", text,
                            subject_ == Subject::kTime ? "times" : "values", hint),
                key_, measure_.unit};
    const std::vector<Mention> named = units_in(without_amounts(text), measure_);
    const std::vector<Mention> depths = units_in(without_amounts(text), kHeights);
    if (size_) {
      doubt.example = stated_;
    } else if (!named.empty()) {
      doubt.example = multiple_in(text) + named.back().text;
    } else if (subject_ == Subject::kRain && !depths.empty() && depths.back().size < 0.03) {
      doubt.reason += " A depth needs the time in which it falls.";
      doubt.example = depths.back().text + "/15min";
    }
    throw Doubt(doubt);
  }

 private:
  const char* key_;
  const Measure& measure_;
  Subject subject_;
  std::optional<double> size_;
  std::string stated_;
  std::optional<Row> unknown_;  // the first label that is neither plain nor a unit
};

// The one right of the values, or else the only one that is labelled so.
std::optional<std::size_t> column_of_units(const Table& table, std::size_t column) {
  static const std::regex units(R"(\b(units?|uom|einheit|eenheid)\b)", std::regex::icase);
  const std::string& next = table.rows[0].cell(column + 1);
  const auto is_of = [&](const Measure* measure) { return unit_size(next, *measure).has_value(); };
  // A lone letter is rather a flag.
  const bool is_unit = next.size() > 1 && words_of(next).size() == 1 && !parse_number(next) &&
                       std::ranges::any_of(kValueMeasures, is_of);
  if (table.has_label(column + 1, units) || (table.headers.empty() && is_unit)) return column + 1;
  std::vector<std::size_t> found;
  for (std::size_t other = 0; other < table.width(); ++other) {
    if (other == column || other == table.time_column || !table.has_label(other, units)) continue;
    // One that follows other numbers is theirs.
    if (other == 0 || !parse_number(table.rows[0].cell(other - 1)) ||
        (other - 1 == table.time_column && table.dated))
      found.push_back(other);
  }
  return found.size() == 1 ? std::optional(found[0]) : std::nullopt;
}

// Beside a stated unit, a name or a title is free text. So these only keep a known trap shut.
void refuse_other_meanings(const UnitReader& reader, const Table& table, std::size_t column) {
  static const std::regex meaning(R"(cumul|\bac+um|\b(below|bgl|mbgl|dtw)\b|depth to\b)",
                                  std::regex::icase);
  if (table.has_label(column, meaning)) {
    reader.refuse_text(
        table.label(column), table.headers[0].place,
        " If they are a running total, or meant to count downwards, convert them first.");
  }
  static const std::regex factor(
      R"(((^|[^\w ]|\D |_)(x|×)|\*|÷)\s*(1(,?0)+|0\.0*1|1e-?\d)(?![\w.])|10\^|'000|)"
      R"(\b(thousands|millions|hundreds|tenths|hundredths|10+s|1/10+)\b)",
      std::regex::icase);
  const auto check = [&](const std::string& text, const std::string& place) {
    if (std::regex_search(normalized(text.substr(0, 1000)), factor))
      reader.refuse_text(text, place);
  };
  for (const Row& note : table.notes) check(note.cell(0), note.place);
  for (const Row& header : table.headers) {
    check(header.cell(column).substr(0, header.cell(column).find_first_of("([")), header.place);
  }
}

void check_remarks(const UnitReader& reader, const Table& table, const Measure& measure) {
  std::set<std::string> seen;
  for (std::size_t column = 0; column < table.width(); ++column) {
    const bool holds_others_units = reader.size() && unit_size(table.rows[0].cell(column), measure);
    if (holds_others_units) continue;
    for (const Row& row : table.rows) {
      const std::string& cell = row.cell(column);
      if (!cell.empty() && std::isalpha(cell[0] & 0xff) != 0 && seen.insert(cell).second)
        reader.check_remark(cell, row.place);
    }
  }
  for (const Row& comment : table.comments) reader.check_remark(comment.cell(0), comment.place);
}

// A comment between rows may say that the unit changes there.
void read_labels(UnitReader& reader, const Table& table, std::size_t column) {
  for (const Row& header : table.headers) reader.read_label(header.cell(column), header.place);
  if (const Row* prose = first_prose_among_rows(table))
    reader.refuse_text(prose->cell(0), prose->place);
}

}  // namespace

std::optional<double> value_unit(const Table& table, std::size_t column, const Quantity& quantity) {
  UnitReader reader("unit", quantity.measure, quantity.subject);
  read_labels(reader, table, column);
  if (const auto units = column_of_units(table, column)) {
    std::set<std::string> seen{""};
    for (const Row& row : table.rows) {
      if (seen.insert(row.cell(*units)).second) reader.take(row.cell(*units), row.place);
    }
  }
  for (const Row& note : table.notes) {
    if (const auto unit = unit_in_note(note)) reader.take(*unit, note.place);
  }
  refuse_other_meanings(reader, table, column);
  if (!reader.size()) reader.require_plain_words(first_unknown_text(table));
  check_remarks(reader, table, quantity.measure);
  return reader.size();
}

std::optional<double> time_unit(const Table& table) {
  UnitReader reader("time_unit", kTimes, Subject::kTime);
  read_labels(reader, table, table.time_column);
  const Row* prose = first_prose(table);
  if (!reader.size()) reader.require_plain_words(prose ? std::optional(*prose) : std::nullopt);
  return reader.size();
}

}  // namespace flood
