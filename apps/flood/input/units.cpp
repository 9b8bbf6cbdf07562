#include "input/units.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <udunits2.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <memory>
#include <mutex>
#include <regex>
#include <span>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

using Words = std::span<const std::string>;
using Unit = std::unique_ptr<ut_unit, decltype(&ut_free)>;

constexpr std::size_t kMostWordsInUnit = 4;
constexpr std::size_t kMostLetters = 1000;  // std::regex recurses for each

std::mutex udunits;  // its parser has global state, and any thread may open a mosaic's tile

struct Respelling {
  std::regex pattern;
  const char* replacement;
};

Respelling respelling(const char* pattern, const char* replacement) {
  return {std::regex(pattern, std::regex::icase), replacement};
}

std::string respelt(std::string text, std::span<const Respelling> rules) {
  for (const auto& [pattern, replacement] : rules) {
    text = std::regex_replace(text, pattern, replacement);
  }
  return text;
}

// The trade's abbreviations, in the grammar of UDUNITS.
std::string for_udunits(Words words) {
  static const std::array rules{
      respelling(R"(\busfoot)", "US_survey_foot"),
      respelling(R"(\b(l|m3|ft3|mm|cm|in)(s|sec|min|h|hr|d|day)\^?-1\b)", "($1/$2)"),
      respelling(R"(\b(cfs|cusecs?)\b)", "(ft3/s)"),
      respelling(R"(\bkcfs\b)", "(1000 ft3/s)"),
      respelling(R"(\b(cms|cumecs?)\b)", "(m3/s)"),
      respelling(R"(\bcfm\b)", "(ft3/min)"),
      respelling(R"(\bcmh\b)", "(m3/h)"),
      respelling(R"(\bcmd\b)", "(m3/d)"),
      respelling(R"(\b(l|m3|ft3)p?(s|sec|min|h|hr|d|day)\b)", "($1/$2)"),
      respelling(R"(\blpm\b)", "(l/min)"),
      respelling(R"(\bmld\b)", "(1000 m3/d)"),
      respelling(R"(\bgpm\b)", "(gallon/min)"),
      respelling(R"(\bgpd\b)", "(gallon/d)"),
      respelling(R"(\bmgd\b)", "(1e6 gallon/d)"),
      respelling(R"(\bmgal\b)", "(1e6 gallon)"),
      respelling(R"(\bgal\b)", "gallon"),
      respelling(R"(\b(afd\b|(af|ac ft)/(d|day)\b))", "(acre_foot/d)"),
      respelling(R"(\bmm(h|d)\b)", "(mm/$1)"),
      respelling(R"(\b(kn|kts?|knoten)\b)", "knot"),
      respelling(R"(\bk(mh|ph|mph)\b)", "(km/h)"),
      respelling(R"(\bmph\b)", "(mile/h)"),
      respelling(R"(\b(mps\b|ms\^?-1\b))", "(m/s)"),
      respelling(R"(^(deg|degrees?|grad|°) ?(t|true|n)?$)", "degrees"),
      respelling(R"(\bdeg\b)", "degrees"),
      respelling(R"(\bhpa\b|\bm ?b(ar)?\b)", "hPa"),
      respelling(R"(\bkpa\b)", "kPa"),
      respelling(R"(\b(in|mm)hg\b)", "$1Hg"),
      respelling(R"(\biph\b)", "(in/h)"),
      respelling(R"(\b(mm|cm|in)p?(hr|hour|day|min)\b)", "($1/$2)"),
      respelling(R"(\b(hrs|std|stunden?|heures?|horas?|uur)\b)", "h"),
      respelling(R"(\b(mins|minuten|minutos)\b)", "min"),
      respelling(R"(\b(secs|sek|sekunden?|seconde[sn]?|segundos)\b)", "s"),
      respelling(R"(^(m|cm|ft)(a?m?sl|aod|ahd|navd\d*|ngvd\d*|nap|nh?n|ü)$)", "$1"),
      respelling(R"( (\d+) ?([a-z]+) ?\^?-1\b)", "/($1 $2)"),
      respelling(R"(/(\d+) ?([a-z]+))", "/($1 $2)")};
  return respelt(fmt::to_string(fmt::join(words, " ")), rules);
}

// The lock must outlive the unit.
Unit parse(const std::string& text, const std::scoped_lock<std::mutex>& /*of_udunits*/) {
  static const ut_system* const system = [] {
    ut_set_error_message_handler(ut_ignore);
    const ut_system* const loaded = ut_read_xml(nullptr);
    if (loaded == nullptr) refuse("UDUNITS", "its database is missing. Install libudunits2-data.");
    return loaded;
  }();
  return {ut_parse(system, text.c_str(), UT_UTF8), ut_free};
}

bool is_unit(const std::string& text) {
  const std::scoped_lock lock(udunits);
  return parse(text, lock) != nullptr;
}

std::optional<double> size_as_spelt(const std::string& text, const Measure& measure) {
  const std::scoped_lock lock(udunits);
  if (text == measure.unit) return 1;
  const Unit unit = parse(text, lock);
  if (!unit) return std::nullopt;
  // Not by a converter, which would also turn a frequency into a time.
  const Unit ratio(ut_divide(unit.get(), parse(measure.unit, lock).get()), ut_free);
  if (!ratio || ut_is_dimensionless(ratio.get()) == 0) return std::nullopt;
  const std::unique_ptr<cv_converter, decltype(&cv_free)> converter(
      ut_get_converter(ratio.get(), parse("1", lock).get()), cv_free);
  if (!converter || cv_convert_double(converter.get(), 0) != 0) return std::nullopt;
  const double size = cv_convert_double(converter.get(), 1);
  if (size < measure.least * 0.999 || size > measure.most) return std::nullopt;
  return std::abs(size - 1) < 1e-12 ? 1 : size;
}

// Capitals count first, for "ML/d". The last word may be a divisor, as in "flow_l_s".
std::optional<double> size_of(Words words, const Measure& measure) {
  std::vector spellings{for_udunits(words)};
  if (words.size() > 1) {
    spellings.push_back(for_udunits(words.first(words.size() - 1)) + "/" +
                        for_udunits(words.last(1)));
  }
  for (const std::string& text : spellings) {
    if (const auto size = size_as_spelt(text, measure)) return size;
    if (const auto size = size_as_spelt(lower_case(text), measure)) return size;
  }
  return std::nullopt;
}

struct Leading {
  std::size_t words;
  double size;
};

// The longest unit with which the words begin.
std::optional<Leading> leading_unit(Words words, const Measure& measure) {
  const std::string first = for_udunits(words.first(1));
  if (words.size() == 1 && first == measure.unit) return Leading{1, 1};
  if (lower_case(first) != "ac" && !is_unit(first) && !is_unit(lower_case(first)))
    return std::nullopt;
  for (std::size_t count = std::min(words.size(), kMostWordsInUnit); count > 0; --count) {
    // This is the preposition, and not the inch.
    if (count == 1 && words.size() > 1 && lower_case(words[0]) == "in") break;
    if (const auto size = size_of(words.first(count), measure)) return Leading{count, *size};
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> words_of(std::string_view text) {
  static const std::array rules{
      respelling("\xc2?\xb3", "3"),
      respelling("\xc2?\xb2", "2"),
      respelling("\u2212", "-"),
      respelling("\u3010|\u3011", " "),
      respelling("[cz]ent(i|\u00ed)m(e|\u00e8)t(ers?|res?|ros?|ri)", "cm"),
      respelling("mill?(i|\u00ed)m(e|\u00e8)t(ers?|res?|ros?|ri)", "mm"),
      respelling(R"(\b(kubi(k|eke )meter|metros c\S{1,2}bicos|m\S{1,2}tres cubes))", "m3"),
      respelling(R"(\b([cglm])\.([fgmp])\.([dms])\b)", "$1$2$3"),
      respelling(R"(\blitros\b)", "l"),
      respelling("\\b(pieds|pies|fu(\u00df|ss))(?![a-z])", "ft"),
      respelling(R"(\xc2\xb7|\xc2\xa0|[_,;:=+"'\s()\[\]{}]|[-.](?!\d))", " "),
      respelling(R"(\b(u ?s *(survey *)?(ft|foot|feet)|(ft|foot|feet) *us)\b)", "usfoot"),
      respelling(R"(\b(cubic|cu) +([a-z]+))", "$2^3"),
      respelling(R"( +(per|pro|par|por|je) +| */ *)", "/"),
      Respelling{std::regex(R"(([a-z]|ü)([A-Z]))"), "$1 $2"},
      respelling(R"(\b([hk]|in|mm) (pa|hg)\b)", "$1$2")};
  const std::string spaced = respelt(normalized(text.substr(0, kMostLetters)), rules);
  const auto words = split(spaced, " ");
  return {words.begin(), words.end()};
}

std::optional<double> unit_size(std::string_view text, const Measure& measure) {
  if (text == measure.unit) return 1;
  const std::vector<std::string> all = words_of(text);
  Words words(all.begin(), std::ranges::find(all, "since"));
  if (words.empty()) return std::nullopt;
  auto unit = leading_unit(words, measure);
  if (!unit && words.size() > 1 && lower_case(words[0]) == "in") {
    words = words.subspan(1);
    unit = leading_unit(words, measure);
  }
  // Only the name of a datum may follow, as in "m a.s.l." and "ft above NAVD88".
  static const std::regex datum(
      "above|over|relative|to|the|of|mean|sea|level|water|equivalent|local|chart|ordnance|gauge|"
      "datum|geoid|ellipsoid|[aslmnu]|ü|über|a?m?sl|a?odn?|ahd|nap|nh?n|ml+w|mh+w|lat|cd|taw|"
      R"((navd|ngvd|ngf|ign|egm|wgs|cgvd|nzvd|evrf)\d*|88|29|84|96|2008)",
      std::regex::icase);
  const auto is_datum = [](const std::string& word) { return std::regex_match(word, datum); };
  if (!unit || !std::ranges::all_of(words.subspan(unit->words), is_datum)) return std::nullopt;
  // "mm/h*10" may say what the values were multiplied by, or what they should be.
  static const std::regex factor(R"((.*[^*\d]\*)?[\d.]+|.*[a-z]\d\*[\d.]+)");
  if (std::regex_match(words[unit->words - 1].substr(0, 100), factor)) return std::nullopt;
  return unit->size;
}

std::string doubt_about(const std::string& unit, const Measure& measure) {
  static const std::regex gallons("gal|gp[md]|mgd", std::regex::icase);
  static const std::regex own_zero(
      R"((above|over|to) (the )?(gau?ge|local)|(gau?ge|local) (datum|zero))", std::regex::icase);
  const std::string words = fmt::to_string(fmt::join(words_of(unit), " "));
  if (const auto size = unit_size(unit, measure); size && std::regex_search(words, gallons)) {
    return fmt::format(
        R"("{:.60}" could be in US or imperial gallons. Imperial ones are "{:.6g} m3/s".)", unit,
        *size * 1.20095);
  }
  if (!std::regex_search(words, own_zero)) return "";
  return fmt::format(
      R"("{:.60}" counts from the gauge's own zero, and levels count from the terrain's datum. Add the level of that zero first.)",
      unit);
}

std::optional<double> epoch_of(const std::string& text) {
  const std::scoped_lock lock(udunits);
  // UDUNITS would take an offset right after the date for the time of day.
  static const std::regex no_clock(R"(^( *\d+-\d+-\d+) *([-+]\d))");
  const Unit unit = parse(
      "s since " + std::regex_replace(text.substr(0, kMostLetters), no_clock, "$1 00:00 $2"), lock);
  const Unit own = parse("s since 2001-01-01", lock);  // from which UDUNITS counts
  const std::unique_ptr<cv_converter, decltype(&cv_free)> converter(
      unit ? ut_get_converter(unit.get(), own.get()) : nullptr, cv_free);
  if (!converter) return std::nullopt;
  int year = 0;
  int month = 0;
  int day = 0;
  int hour = 0;
  int minute = 0;
  double second = 0;
  double resolution = 0;
  ut_decode_time(cv_convert_double(converter.get(), 0), &year, &month, &day, &hour, &minute,
                 &second, &resolution);
  const std::chrono::sys_days date = std::chrono::year(year) / month / day;
  return static_cast<double>(date.time_since_epoch().count()) * 86400 + hour * 3600 + minute * 60 +
         second;
}

std::vector<Mention> units_in(std::string_view text, const Measure& measure) {
  const std::vector<std::string> all = words_of(text);
  std::vector<Mention> mentions;
  for (Words words = all; !words.empty();) {
    std::size_t taken = 1;
    if (const auto unit = leading_unit(words, measure)) {
      taken = unit->words;
      mentions.push_back({fmt::to_string(fmt::join(words.first(taken), " ")), unit->size});
    }
    words = words.subspan(taken);
  }
  return mentions;
}

bool same_size(double one, double other) { return std::abs(one / other - 1) < 1e-5; }

}  // namespace flood
