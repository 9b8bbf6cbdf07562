#include "input/column_units.hpp"

#include <algorithm>
#include <regex>
#include <set>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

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
  return std::regex_replace(note, amount, " ");
}

class UnitFinder {
 public:
  UnitFinder(const Quantity& quantity, const Measure& measure, const char* key)
      : quantity_(quantity), measure_(measure), key_(key) {}

  std::optional<double> size() const { return size_; }

  void read_labels(const Table& table, std::size_t column) {
    for (const Row& header : table.headers) read_certain(header.cell(column), header.place);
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
    for (const Measure* other : {&kFlows, &kRainRates, &kHeights}) {
      if (other == &measure_ || (other == &kHeights && &measure_ != &kRainRates)) continue;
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

}  // namespace

std::optional<double> value_unit(const Table& table, std::size_t column, const Quantity& quantity) {
  static const std::regex other_meaning(R"(cumul|\bbelow\b)", std::regex::icase);
  for (const Row& header : table.headers) {
    if (!std::regex_search(header.cell(column), other_meaning)) continue;
    refuse(header.place,
           "\"{:.60}\" seems to be a running total or to count downwards, which a {} does not. "
           "Convert the values, or if they are right, state the unit in the scenario.",
           header.cell(column), quantity.name);
  }
  UnitFinder finder(quantity, quantity.measure, "unit");
  finder.read_labels(table, column);
  if (finder.size()) return finder.size();
  for (const Row& note : table.notes) finder.read_words(without_amounts(note.cell(0)), note.place);
  // Some exports have a column that repeats the unit in every row.
  std::set<std::string> seen;
  for (const Row& row : table.rows) {
    for (const std::string& cell : row.cells) {
      if (cell.empty() || std::isalpha(cell[0] & 0xff) == 0 || !seen.insert(cell).second) continue;
      if (unit_size(cell, quantity.measure)) finder.read_words(cell, row.place);
    }
  }
  return finder.size();
}

std::optional<double> time_unit(const Table& table, const Quantity& quantity) {
  UnitFinder finder(quantity, kTimes, "time_unit");
  finder.read_labels(table, table.time_column);
  if (finder.size()) return finder.size();
  static const std::regex on_times(R"(\b(times?|t|zeit|units?)\b[^,;]{0,30})", std::regex::icase);
  for (const Row& note : table.notes) {
    const std::string text = without_amounts(note.cell(0));
    if (std::smatch part; std::regex_search(text, part, on_times)) {
      finder.read_words(part.str(), note.place);
    }
  }
  return finder.size();
}

}  // namespace flood
