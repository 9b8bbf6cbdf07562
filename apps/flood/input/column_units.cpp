#include "input/column_units.hpp"

#include <algorithm>
#include <regex>
#include <set>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

constexpr Measure kVolumes{"m3", 1e-3, 1e9};

// "Q(t)" and "flow (observed)" claim no unit.
bool is_remark(const std::string& text) {
  static const std::regex remark(
      "t|obs(erved)?|measured|gauged|sim(ulated)?|modell?ed|forecast|estimated|design|mean|total|"
      "(up|down)stream|(since|from) (the )?start",
      std::regex::icase);
  return text.size() < 20 && std::regex_match(text, remark);
}

// "A 24 hour storm" and "300 ft from the bridge" say nothing of a column.
std::string without_amounts(const std::string& note) {
  static const std::regex amount(R"((^|[\s(#])\d[\d.,]{0,9}[ -]?[A-Za-z]{1,7}\b(?![/\d]))");
  return std::regex_replace(note.substr(0, 1000), amount, " ");
}

class UnitFinder {
 public:
  UnitFinder(const Quantity& quantity, const Measure& measure, const char* key)
      : quantity_(quantity), measure_(measure), key_(key) {}

  std::optional<double> size() const { return size_; }

  void read_labels(const Table& table, std::size_t column) {
    for (const Row& header : table.headers) read_certain(header.cell(column), header.place);
    for (const Row& header : table.headers) refuse_factor(header.cell(column), header.place);
    if (size_) return;
    for (const Row& header : table.headers) {
      const std::string& label = header.cell(column);
      for (const std::string& text : bracketed(label)) {
        if (!is_remark(text)) refuse_unknown(text, header.place);
      }
      refuse_other_measures(label, header.place);
      read_words(label, header.place);
      if (!size_) refuse_unknown_ratios(label, header.place);
    }
  }

  void read_words(const std::string& text, const std::string& place) {
    for (const Mention& mention : units_in(text, measure_)) {
      if (mention.size != 1) {
        refuse(place, R"("{:.60}" seems to name the unit {}. {} If it does not, state "{}".)", text,
               mention.text, how_to_state(mention.text), measure_.unit);
      }
      size_ = 1;
    }
  }

  // A column that repeats the unit in every row. It must agree with the label.
  void read_cell(const std::string& cell, const std::string& place) {
    const auto size = unit_size(cell, measure_);
    if (!size) refuse_unknown(cell, place);
    if (!size_) return read_words(cell, place);
    if (!same_size(*size, *size_)) {
      refuse(place, R"("{:.60}" contradicts the label's unit. {})", cell, how_to_state(cell));
    }
  }

  // For a comment or a remark among the rows, once the column's unit is settled.
  void refuse_change(const std::string& text, const std::string& place) const {
    // Unless a word leads up to them, "2.5 m3/s" is an amount and "Foot Bridge" a name.
    static const std::regex leads_up(R"(\b(in|units?|to|now|x)\b)", std::regex::icase);
    static const std::regex name(R"(\b[A-Z][a-z]+( [A-Z][a-z]+)+)");
    static const std::regex on_weather(R"(\b(rain(fall)?|precip\w*|snow\w*|evap\w*)( \w+)? in \S+)",
                                       std::regex::icase);
    std::string start = text.substr(0, 1000);
    if (&measure_ == &kHeights) start = std::regex_replace(start, on_weather, " ");
    const bool is_led_up_to = std::regex_search(start, leads_up);
    for (const Mention& mention :
         units_in(is_led_up_to ? start : std::regex_replace(start, name, " "), measure_)) {
      if (!is_led_up_to && std::isdigit(mention.text[0] & 0xff) != 0) continue;
      // A lone letter is rather a flag.
      if (mention.text.size() < 2 || same_size(mention.size, size_.value_or(1))) continue;
      refuse(place, R"("{:.60}" seems to change the unit to {}. Convert the rows to one unit. {})",
             text, mention.text, how_to_state(fmt::format("YOUR UNIT, such as {}", measure_.unit)));
    }
  }

  // For titles that name no unit of this measure.
  void refuse_other_unit(const std::string& title, const std::string& place) const {
    static const std::regex on_units(R"(^\W*(units?|einheit)\s*[:=,;\t]+\s*([^,;]+))",
                                     std::regex::icase);
    if (std::smatch found;
        std::regex_search(title, found, on_units) && !unit_size(found.str(2), kTimes)) {
      refuse_unknown(found.str(2), place);
    }
    if (&measure_ != &kRainRates) return;
    for (const Mention& depth : units_in(title, kHeights)) {
      // Metres and feet are of the gauge's site.
      if (depth.size < 0.03 && words_of(depth.text).size() == 1) refuse_unknown(depth.text, place);
    }
  }

  // "Q (m3/s) x 1000" could be multiplied or divided.
  void refuse_factor(const std::string& text, const std::string& place) const {
    std::string rest = normalized(text.substr(0, 1000));
    for (const std::string& unit : bracketed(rest)) {
      if (unit_size(unit, measure_)) rest.erase(rest.find(unit), unit.size());
    }
    static const std::regex factor(
        R"(((^|[^\w ]|\D |_)(x|×)|\*|÷|[)\]]\s*/)\s*(1(,?0)+|0\.0*1|1e-?\d)(?![\w.])|10\^|'000|)"
        R"(\b(thousands|millions|hundreds|tenths|hundredths|10+s|1/10+)\b)",
        std::regex::icase);
    if (std::smatch found; std::regex_search(rest, found, factor)) {
      refuse(place, R"("{:.60}" seems to give the values a factor. {})", text,
             how_to_state(fmt::format("1000 {}", measure_.unit)));
    }
  }

 private:
  void read_certain(const std::string& label, const std::string& place) {
    std::vector<std::string> texts = bracketed(label);
    // A lone letter is rather a symbol: h is a level as often as it is an hour.
    if (label.size() > 1 && words_of(label).size() == 1) texts.push_back(label);
    for (const std::string& text : texts) {
      const auto size = unit_size(text, measure_);
      if (!size) continue;
      static const std::regex gallons("gal|gp[md]|mgd", std::regex::icase);
      if (std::regex_search(text, gallons)) {
        refuse(place,
               R"("{}" could be in US or imperial gallons. {} For imperial ones, state "{}".)",
               text, how_to_state(text), fmt::format("{:.6g} m3/s", *size * 1.20095));
      }
      if (size_ && !same_size(*size, *size_)) {
        refuse(place, R"("{:.60}" names a second unit. {})", label, how_to_state(text));
      }
      size_ = size;
    }
  }

  void refuse_other_measures(const std::string& label, const std::string& place) const {
    if (&measure_ == &kTimes) return;
    // Beside a flow, a length may be a part of the gauge's name.
    static const std::regex no_flow(
        R"(^(?!.*(flow|discharge|release)).*(stage|level|height|elev|depth|\bwl(?![a-z])))",
        std::regex::icase);
    const bool may_be_length =
        &measure_ == &kRainRates || std::regex_search(label.substr(0, 200), no_flow);
    for (const Measure* other : {&kFlows, &kRainRates, &kHeights, &kVolumes}) {
      if (other == &measure_ || (other == &kHeights && !may_be_length)) continue;
      if (other == &kVolumes && lower_case(label).find("vol") == std::string::npos) continue;
      const std::vector<Mention> mentions = units_in(label, *other);
      if (!mentions.empty() && units_in(label, measure_).empty()) {
        refuse_unknown(mentions[0].text, place);
      }
    }
  }

  // Such as "Tm3/d": whatever is per time is a unit.
  void refuse_unknown_ratios(const std::string& label, const std::string& place) const {
    for (const std::string& word : words_of(label)) {
      const std::size_t slash = word.rfind('/');
      if (&measure_ != &kTimes && slash != std::string::npos &&
          unit_size(word.substr(slash + 1), {"s", 1, 1e8})) {
        refuse_unknown(word, place);
      }
    }
  }

  [[noreturn]] void refuse_unknown(const std::string& text, const std::string& place) const {
    const bool depths = &measure_ == &kRainRates && unit_size(text, kHeights);
    refuse(
        place, R"("{:.60}" is no known unit of {}.{} {})", text,
        &measure_ == &kTimes ? "time" : quantity_.name,
        depths ? " If each row is the depth that falls until the next, say how long that is." : "",
        how_to_state(depths ? text + "/15min"
                            : fmt::format("YOUR UNIT, such as {}", measure_.unit)));
  }

  std::string how_to_state(const std::string& unit) const {
    return fmt::format(
        R"(State the unit in the scenario, as in {} = {{ file = "...", {} = "{}" }}.)",
        quantity_.key, key_, unit);
  }

  const Quantity& quantity_;
  const Measure& measure_;
  const char* key_;
  std::optional<double> size_;
};

// The one right of the values, or else the only one that is labelled so.
std::optional<std::size_t> column_of_units(const Table& table, std::size_t column) {
  static const std::regex units(R"(\b(units?|uom|einheit|eenheid)\b)", std::regex::icase);
  const std::string& next = table.rows[0].cell(column + 1);
  const auto is_of = [&](const Measure* measure) { return unit_size(next, *measure).has_value(); };
  // A lone letter is rather a flag.
  const bool is_unit = next.size() > 1 && words_of(next).size() == 1 && !parse_number(next) &&
                       std::ranges::any_of(std::array{&kFlows, &kRainRates, &kHeights}, is_of);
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

// Between spaces, a label of two words keeps the labels from lining up with the cells. Their line
// is then a note, and any of it may be about any column.
const Row* loose_labels(const Table& table) {
  if (!table.headers.empty() || table.notes.size() == table.comments.size()) return nullptr;
  return labels_time(table.notes.back().cell(0)) ? &table.notes.back() : nullptr;
}

// There, a unit with no brackets may also stand over the next column's cells.
void read_unit_beside(UnitFinder& finder, const Table& table, std::size_t column,
                      const Measure& measure) {
  if (table.separator != ' ' || table.headers.size() != 1) return;
  const std::string next = table.label(column + 1);
  if (next.size() > 1 && unit_size(next, measure))
    finder.refuse_change(next, table.headers[0].place);
}

// In each column of text that is not another value's column of units.
void refuse_changes_in_remarks(const UnitFinder& finder, const Table& table,
                               const Measure& measure) {
  std::set<std::string> seen;
  for (std::size_t column = 0; column < table.width(); ++column) {
    if (!units_in(table.rows[0].cell(column), measure).empty()) continue;
    for (const Row& row : table.rows) {
      const std::string& cell = row.cell(column);
      if (cell.empty() || std::isalpha(cell[0] & 0xff) == 0 || !seen.insert(cell).second) continue;
      finder.refuse_change(without_amounts(cell), row.place);
    }
  }
}

void refuse_other_meanings(const Table& table, std::size_t column, const std::regex& words,
                           const Quantity& quantity) {
  const Row* loose = loose_labels(table);
  if (loose ? !std::regex_search(loose->cell(0).substr(0, 1000).c_str(), words)
            : !table.has_label(column, words))
    return;
  refuse(loose ? loose->place : table.headers[0].place,
         "\"{:.60}\" seems to be a depth or a running total, or to count downwards, which a {} "
         "does not. "
         "Convert the values, or if they are right, state the unit in the scenario.",
         loose ? loose->cell(0) : table.label(column), quantity.name);
}

}  // namespace

std::optional<double> value_unit(const Table& table, std::size_t column, const Quantity& quantity) {
  static const std::regex other_meaning(R"(cumul|\bac+um|\b(below|bgl|mbgl|dtw)\b|depth to\b)",
                                        std::regex::icase);
  refuse_other_meanings(table, column, other_meaning, quantity);
  UnitFinder finder(quantity, quantity.measure, "unit");
  finder.read_labels(table, column);
  std::set<std::string> seen{""};
  if (const auto units = column_of_units(table, column)) {
    for (const Row& row : table.rows) {
      if (seen.insert(row.cell(*units)).second) finder.read_cell(row.cell(*units), row.place);
    }
  }
  for (const Row& note : table.notes) finder.refuse_factor(note.cell(0), note.place);
  read_unit_beside(finder, table, column, quantity.measure);
  refuse_changes_in_remarks(finder, table, quantity.measure);
  for (const Row& note : table.comments)
    finder.refuse_change(without_amounts(note.cell(0)), note.place);
  if (finder.size()) return finder.size();
  for (const Row& note : table.notes) finder.read_words(without_amounts(note.cell(0)), note.place);
  for (const Row& row : table.rows) {
    for (const std::string& cell : row.cells) {
      if (cell.empty() || std::isalpha(cell[0] & 0xff) == 0 || !seen.insert(cell).second) continue;
      if (unit_size(cell, quantity.measure)) finder.read_words(cell, row.place);
    }
  }
  if (finder.size()) return finder.size();
  for (const Row& note : table.notes)
    finder.refuse_other_unit(without_amounts(note.cell(0)), note.place);
  static const std::regex total(R"(\b(acc|tot|total|sum|summe|running|depth|amount|daily|kg)\b|)"
                                R"((\b|[a-z])(?!1 ?h|60 ?m)\d+ ?(h|hrs?|hours?|mins?|d|days?)\b)",
                                std::regex::icase);
  if (&quantity == &kRainRate) refuse_other_meanings(table, column, total, quantity);
  return std::nullopt;
}

std::optional<double> time_unit(const Table& table, const Quantity& quantity) {
  UnitFinder finder(quantity, kTimes, "time_unit");
  finder.read_labels(table, table.time_column);
  read_unit_beside(finder, table, table.time_column, kTimes);
  const auto on_times = [](const Row& note) {
    static const std::regex words(R"(\b(times?|t|elapsed|zeit|units?)\b[^,;]{0,30})",
                                  std::regex::icase);
    const std::string text = without_amounts(note.cell(0));
    std::smatch part;
    return std::regex_search(text, part, words) ? part.str() : "";
  };
  for (const Row& note : table.comments) finder.refuse_change(on_times(note), note.place);
  if (finder.size()) return finder.size();
  for (const Row& note : table.notes) finder.read_words(on_times(note), note.place);
  return finder.size();
}

}  // namespace flood
